//! The durable deadlines of sessions, in [service time](crate::time::service_clock), and the task that
//! watches them and the [timers](super::timers). Only the earliest ones are in memory.

use std::{collections::BTreeSet, time::Duration};

use vatwork_abi::{LocalName, NameKind};
use vatwork_types::MonotonicTime;

use super::{
    held_timers::HeldTimers, settlement_barrier::SettlementBarrier, timer_order::TimerOrder,
    timers::Timers,
};
use crate::{
    Kernel,
    identity::HolderId,
    names::DURABLE,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        Key, KeyRange, Store,
        rows::{Alarm, AlarmHandle},
        schema::AlarmKey,
    },
};

const PAGE_ROW_COUNT: usize = 256;
const MAX_LOADED_COUNT: usize = 4096;
/// Keeps the deadline of a very long timer within the range of the host's clock.
const MAX_SLEEP: Duration = Duration::from_secs(3600);
const ALARM_TASK: Task = Task::for_shard(TaskKind::Alarms, WorkClass::Foreground);

/// An alarm's time, holder and name.
type AlarmId = (u64, HolderId, LocalName);

fn create_key((time_us, holder, name): AlarmId) -> AlarmKey {
    AlarmKey(holder.is_session(), time_us, holder, name)
}

/// Invariant: `loaded` holds exactly the alarms whose keys precede `unloaded`.
struct AlarmIndex {
    loaded: BTreeSet<AlarmId>,
    unloaded: KeyRange,
}

impl Default for AlarmIndex {
    fn default() -> Self {
        Self { loaded: BTreeSet::new(), unloaded: KeyRange::from_prefix::<AlarmKey>(true) }
    }
}

impl AlarmIndex {
    fn insert_alarm(&mut self, alarm: AlarmId) {
        if !self.unloaded.contains(&create_key(alarm).to_bytes()) {
            self.loaded.insert(alarm);
        }
        if self.loaded.len() > MAX_LOADED_COUNT
            && let Some(last) = self.loaded.pop_last()
        {
            self.unloaded.start = create_key(last).to_bytes();
        }
    }

    /// Returns 0 if the first alarm has yet to be loaded.
    fn get_first_time_us(&self) -> Option<u64> {
        let time_us = self.loaded.first().map(|(time_us, ..)| *time_us);
        time_us.or_else(|| (!self.unloaded.is_empty()).then_some(0))
    }

    fn load_first_alarms(&mut self, store: &mut Store) {
        if self.loaded.is_empty() && !self.unloaded.is_empty() {
            let page = store.scan_bounded_page::<AlarmKey>(&mut self.unloaded, PAGE_ROW_COUNT);
            self.loaded.extend(page.into_iter().map(|(key, _)| (key.1, key.2, key.3)));
        }
    }
}

#[derive(Default)]
pub struct Alarms {
    sessions: AlarmIndex,
    pub(super) held_timers: HeldTimers,
    pub settlement_barrier: SettlementBarrier,
    pub timer_order: TimerOrder,
    pub timers: Timers,
}

impl Alarms {
    fn get_first_time_us(&self) -> Option<u64> {
        self.timers.get_first_time_us().into_iter().chain(self.sessions.get_first_time_us()).min()
    }
}

impl Kernel {
    /// Sets an alarm of the session `holder` under a fresh name.
    pub(crate) fn schedule_alarm(
        &mut self,
        holder: HolderId,
        delay: Duration,
        alarm: Alarm,
    ) -> AlarmHandle {
        let name = self.names.allocate_name(holder, NameKind::Timer, DURABLE);
        let time_us = self.get_service_time_us().saturating_add(delay.as_micros() as u64);
        self.alarms.sessions.insert_alarm((time_us, holder, name));
        self.store.insert(create_key((time_us, holder, name)), alarm);
        self.wake_alarm_task_at(time_us);
        (time_us, name)
    }

    pub(crate) fn find_alarm(
        &mut self,
        holder: HolderId,
        (time_us, name): AlarmHandle,
    ) -> Option<&Alarm> {
        self.store.get(create_key((time_us, holder, name)))
    }

    pub(crate) fn cancel_alarm(&mut self, holder: HolderId, (time_us, name): AlarmHandle) {
        self.alarms.sessions.loaded.remove(&(time_us, holder, name));
        self.store.delete(create_key((time_us, holder, name)));
        if self.alarms.get_first_time_us().is_none_or(|first_us| first_us > time_us) {
            self.update_alarm_task();
        }
    }

    pub(crate) fn update_alarm_task(&mut self) {
        self.scheduler.cancel_timer(ALARM_TASK);
        if let Some(time_us) = self.alarms.get_first_time_us() {
            self.wake_alarm_task_at(time_us);
        }
    }

    pub(super) fn wake_alarm_task_at(&mut self, time_us: u64) {
        self.wake_task_at(ALARM_TASK, self.get_wake_time(time_us));
    }

    /// The deadlines before this service time are due.
    pub(super) fn get_due_end_us(&self) -> u64 {
        self.get_timer_limit_us().min(self.get_service_time_us() + 1)
    }

    fn get_wake_time(&self, time_us: u64) -> MonotonicTime {
        let now = self.now.monotonic;
        self.clock.to_monotonic(time_us).clamp(now, now + MAX_SLEEP)
    }

    /// Each component reads and fires its timers in a task of its own.
    pub(crate) fn run_alarm_step(&mut self) -> TaskState {
        while self.advance_timers() || self.fire_due_alarm() {
            if !self.has_step_budget() {
                return TaskState::Ready;
            }
        }
        // If an alarm is due already, the next slice tries again.
        TaskState::from_deadline(
            self.alarms.get_first_time_us().map(|time| self.get_wake_time(time)),
        )
    }

    /// Returns false if no alarm of a session is due.
    fn fire_due_alarm(&mut self) -> bool {
        let due_end_us = self.get_due_end_us();
        let index = &mut self.alarms.sessions;
        index.load_first_alarms(&mut self.store);
        let first = index.loaded.first().filter(|(time_us, ..)| *time_us < due_end_us);
        let Some(&id @ (_, holder, _)) = first else { return false };
        index.loaded.remove(&id);
        match self.store.remove(create_key(id)) {
            Some(Alarm::CheckIdleSession) => self.check_idle_session(holder),
            Some(Alarm::ExpireResult(command)) => self.expire_result(holder, command),
            Some(Alarm::ExpireTracedResult(key, trace)) => {
                self.expire_traced_result(holder, key, trace);
            }
            Some(Alarm::RemoveExpiredKey(key)) => self.check_expired_key(holder, key),
            Some(Alarm::RenewClaim(key)) => self.renew_claim(holder, key),
            Some(Alarm::RemoveUsedKey(scope, hash)) => self.expire_used_key(scope, hash),
            Some(Alarm::RemoveSpawnKey(component, key)) => self.remove_spawn_key(component, key),
            Some(Alarm::ReviewExitRecord(component)) => self.review_exit_record(component),
            Some(Alarm::RemoveExpiredKeys(range)) => self.remove_expired_keys(holder, *range),
            Some(Alarm::NotifyWatcher | Alarm::NotifyWatcherWithoutFlush) | None => {}
        }
        true
    }
}
