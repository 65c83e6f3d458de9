//! Durable wall-clock deadlines. Only the earliest ones are kept in memory.

use std::{collections::BTreeSet, time::Duration};

use vatwork_abi::{LocalName, NameKind};
use vatwork_types::MonotonicTime;

use crate::{
    Kernel,
    identity::HolderId,
    names::DURABLE,
    storage::{
        Key, KeyRange,
        rows::{Alarm, AlarmHandle},
        schema::AlarmKey,
    },
};

const PAGE_ROW_COUNT: usize = 256;
const MAX_LOADED_COUNT: usize = 4096;
/// The wall clock can jump, so it is read again after this long at most.
const MAX_SLEEP: Duration = Duration::from_secs(60);

/// Invariant: `loaded` holds exactly the alarms whose keys precede `unloaded`.
pub struct AlarmIndex {
    loaded: BTreeSet<(u64, HolderId, LocalName)>,
    unloaded: KeyRange,
}

impl Default for AlarmIndex {
    fn default() -> Self {
        Self { loaded: BTreeSet::new(), unloaded: KeyRange::from_prefix::<AlarmKey>(()) }
    }
}

impl Kernel {
    pub(crate) fn set_alarm(
        &mut self,
        holder: HolderId,
        (unix_us, name): AlarmHandle,
        alarm: Alarm,
    ) {
        let key = AlarmKey(unix_us, holder, name);
        let index = &mut self.alarms;
        if !index.unloaded.contains(&key.to_bytes()) {
            index.loaded.insert((unix_us, holder, name));
        }
        if index.loaded.len() > MAX_LOADED_COUNT
            && let Some((unix_us, holder, name)) = index.loaded.pop_last()
        {
            index.unloaded.start = AlarmKey(unix_us, holder, name).to_bytes();
        }
        self.store.insert(key, alarm);
    }

    /// Sets an alarm under a fresh name.
    pub(crate) fn schedule_alarm(
        &mut self,
        holder: HolderId,
        delay: Duration,
        alarm: Alarm,
    ) -> AlarmHandle {
        let name = self.names.allocate_name(holder, NameKind::Timer, DURABLE);
        let handle = (self.now.unix_us.saturating_add(delay.as_micros() as u64), name);
        self.set_alarm(holder, handle, alarm);
        handle
    }

    pub(crate) fn cancel_alarm(&mut self, holder: HolderId, (unix_us, name): AlarmHandle) {
        self.alarms.loaded.remove(&(unix_us, holder, name));
        self.store.delete(AlarmKey(unix_us, holder, name));
    }

    pub(crate) fn get_alarm_deadline(&self) -> Option<MonotonicTime> {
        let Some((unix_us, ..)) = self.alarms.loaded.first() else {
            return (!self.alarms.unloaded.is_empty()).then_some(self.now.monotonic);
        };
        let delay = Duration::from_micros(unix_us.saturating_sub(self.now.unix_us));
        Some(self.now.monotonic + delay.min(MAX_SLEEP))
    }

    pub(crate) fn fire_alarms(&mut self, budget_ns: u64) {
        let end_ns = self.read_clock_ns() + budget_ns;
        while self.read_clock_ns() < end_ns
            && let Some((unix_us, holder, name)) = self.pop_due_alarm()
        {
            let alarm = self.store.remove(AlarmKey(unix_us, holder, name));
            match alarm.expect("loaded alarm has a row") {
                Alarm::NotifyWatcher => self.handle_watcher_alarm(holder, name),
                Alarm::CheckIdleSession => self.check_idle_session(holder),
                Alarm::ExpireResult(command, expiry) => self.expire_result(holder, command, expiry),
            }
        }
    }

    fn pop_due_alarm(&mut self) -> Option<(u64, HolderId, LocalName)> {
        let AlarmIndex { loaded, unloaded } = &mut self.alarms;
        if loaded.is_empty() && !unloaded.is_empty() {
            let page = self.store.scan_page::<AlarmKey>(unloaded, PAGE_ROW_COUNT);
            loaded.extend(page.into_iter().map(|(key, _)| (key.0, key.1, key.2)));
        }
        loaded.first().filter(|(unix_us, ..)| *unix_us <= self.now.unix_us)?;
        loaded.pop_first()
    }
}
