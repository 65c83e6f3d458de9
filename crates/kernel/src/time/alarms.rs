//! Durable deadlines, in [service time](crate::time::service_clock). Only the earliest ones are in memory.

use std::{collections::BTreeSet, time::Duration};

use vatwork_abi::{LocalName, NameKind};
use vatwork_types::MonotonicTime;

use super::{settlement_barrier::SettlementBarrier, timer_order::TimerOrder};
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
/// Most due timers that wait in memory for their components' tasks.
const MAX_HELD_COUNT: usize = 65_536;
/// Keeps the deadline of a very long timer within the range of the host's clock.
const MAX_SLEEP: Duration = Duration::from_secs(3600);
const ALARM_TASK: Task = Task::for_shard(TaskKind::Alarms, WorkClass::Foreground);

/// An alarm's time, holder and name.
pub(super) type AlarmId = (u64, HolderId, LocalName);

fn create_key((time_us, holder, name): AlarmId) -> AlarmKey {
    AlarmKey(holder.is_session, time_us, holder, name)
}

/// Invariant: `loaded` holds exactly the alarms whose keys precede `unloaded`.
struct AlarmIndex {
    loaded: BTreeSet<AlarmId>,
    unloaded: KeyRange,
}

impl AlarmIndex {
    fn new(is_session: bool) -> Self {
        Self { loaded: BTreeSet::new(), unloaded: KeyRange::from_prefix::<AlarmKey>(is_session) }
    }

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

/// Sessions have their own index, because their alarms cause no checkpoints of the service time.
pub struct Alarms {
    components: AlarmIndex,
    sessions: AlarmIndex,
    pub settlement_barrier: SettlementBarrier,
    pub timer_order: TimerOrder,
}

impl Default for Alarms {
    fn default() -> Self {
        Self {
            components: AlarmIndex::new(false),
            sessions: AlarmIndex::new(true),
            settlement_barrier: SettlementBarrier::default(),
            timer_order: TimerOrder::default(),
        }
    }
}

impl Alarms {
    /// The service time of the first alarm of any component.
    pub fn get_first_timer_us(&self) -> Option<u64> {
        self.components.get_first_time_us()
    }

    fn get_first_time_us(&self) -> Option<u64> {
        [&self.components, &self.sessions]
            .into_iter()
            .filter_map(AlarmIndex::get_first_time_us)
            .min()
    }

    fn get_index_mut(&mut self, holder: HolderId) -> &mut AlarmIndex {
        if holder.is_session { &mut self.sessions } else { &mut self.components }
    }
}

impl Kernel {
    /// Returns the alarm's service time.
    pub(crate) fn set_alarm(
        &mut self,
        holder: HolderId,
        name: LocalName,
        delay: Duration,
        alarm: Alarm,
    ) -> u64 {
        let time_us = self.get_service_time_us().saturating_add(delay.as_micros() as u64);
        self.alarms.get_index_mut(holder).insert_alarm((time_us, holder, name));
        self.store.insert(create_key((time_us, holder, name)), alarm);
        self.wake_task_at(ALARM_TASK, self.get_wake_time(time_us));
        time_us
    }

    /// Sets an alarm under a fresh name.
    pub(crate) fn schedule_alarm(
        &mut self,
        holder: HolderId,
        delay: Duration,
        alarm: Alarm,
    ) -> AlarmHandle {
        let name = self.names.allocate_name(holder, NameKind::Timer, DURABLE);
        (self.set_alarm(holder, name, delay, alarm), name)
    }

    pub(crate) fn cancel_alarm(&mut self, holder: HolderId, (time_us, name): AlarmHandle) {
        self.alarms.get_index_mut(holder).loaded.remove(&(time_us, holder, name));
        self.store.delete(create_key((time_us, holder, name)));
        if self.alarms.get_first_time_us().is_none_or(|first_us| first_us > time_us) {
            self.update_alarm_task();
        }
    }

    pub(crate) fn update_alarm_task(&mut self) {
        self.scheduler.cancel_timer(ALARM_TASK);
        if let Some(time_us) = self.alarms.get_first_time_us() {
            self.wake_task_at(ALARM_TASK, self.get_wake_time(time_us));
        }
    }

    fn get_wake_time(&self, time_us: u64) -> MonotonicTime {
        let now = self.now.monotonic;
        self.clock.to_monotonic(time_us).clamp(now, now + MAX_SLEEP)
    }

    /// Each component fires its timers in a task of its own, so another's need only be read first.
    pub(crate) fn run_alarm_step(&mut self) -> TaskState {
        let limit_us = self.get_timer_limit_us();
        while let Some(id @ (_, holder, _)) = self.pop_due_alarm(limit_us) {
            match holder.is_session {
                true => self.fire_alarm(id),
                false => self.hold_timer(id),
            }
            if !self.has_step_budget() {
                return TaskState::Ready;
            }
        }
        // If an alarm is due already, the next slice tries again.
        TaskState::from_deadline(
            self.alarms.get_first_time_us().map(|time| self.get_wake_time(time)),
        )
    }

    /// Does nothing if the alarm was cancelled while it was held.
    pub(super) fn fire_alarm(&mut self, id @ (_, holder, name): AlarmId) {
        match self.store.remove(create_key(id)) {
            Some(Alarm::NotifyWatcher) => self.handle_watcher_alarm(holder, name),
            Some(Alarm::CheckIdleSession) => self.check_idle_session(holder),
            Some(Alarm::ExpireResult(command)) => self.discard_result(holder, command),
            None => {}
        }
    }

    fn pop_due_alarm(&mut self, limit_us: u64) -> Option<AlarmId> {
        let now_us = self.get_service_time_us();
        let indexes = [&mut self.alarms.components, &mut self.alarms.sessions];
        let [component_alarm, session_alarm] = indexes.map(|index| {
            index.load_first_alarms(&mut self.store);
            index
                .loaded
                .first()
                .copied()
                .filter(|(time_us, ..)| *time_us <= now_us && *time_us < limit_us)
        });
        let has_room = self.alarms.settlement_barrier.get_held_timer_count() < MAX_HELD_COUNT;
        let id @ (_, holder, _) = component_alarm.filter(|_| has_room).or(session_alarm)?;
        self.alarms.get_index_mut(holder).loaded.take(&id)
    }
}
