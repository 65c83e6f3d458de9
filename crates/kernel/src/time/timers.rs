//! The durable deadlines of components. They are stored by component, so one's due timers never precede
//! another's in a scan. Memory holds only a cursor for each component.

use std::{collections::BTreeSet, time::Duration};

use rustc_hash::FxHashMap;
use vatwork_abi::LocalName;

use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        Key, KeyRange,
        rows::{Alarm, AlarmHandle},
        schema::TimerKey,
    },
};

/// The most due timers of one component that are in memory.
const PAGE_ROW_COUNT: usize = 16;
/// After a component's first timer is cancelled, its next one is looked up within this time.
const CANCELLATION_REVIEW_DELAY_US: u64 = 100_000;

/// No timer of the component precedes either field, except those that are held or wait for a flush.
struct Cursor {
    encoded_key: Vec<u8>,
    time_us: u64,
}

pub struct Timers {
    cursors: FxHashMap<HolderId, Cursor>,
    /// The `time_us` of each cursor, except while its component's task is responsible for it.
    wake_times: BTreeSet<(u64, HolderId)>,
    /// For each component whose cursor has passed an ordered timer that waits for a flush, the first one's time.
    skipped_times_us: FxHashMap<HolderId, u64>,
    /// The rows of the components whose cursors a new leader has yet to load.
    unloaded: KeyRange,
}

impl Default for Timers {
    fn default() -> Self {
        let (cursors, wake_times, skipped_times_us) = Default::default();
        Self {
            cursors,
            wake_times,
            skipped_times_us,
            unloaded: KeyRange::from_prefix::<TimerKey>(()),
        }
    }
}

impl Timers {
    /// A lower bound of the service time of the first timer of any component.
    pub fn get_first_time_us(&self) -> Option<u64> {
        match self.unloaded.is_empty() {
            true => self.wake_times.first().map(|(time_us, _)| *time_us),
            false => Some(0),
        }
    }

    pub(super) fn has_skipped_timers(&self, component: HolderId) -> bool {
        self.skipped_times_us.contains_key(&component)
    }

    /// Moves the cursor of `component` back to `time_us` and `encoded_key`, if it is ahead of them.
    fn rewind_cursor(&mut self, component: HolderId, time_us: u64, encoded_key: Vec<u8>) {
        let mut cursor = Cursor { encoded_key, time_us };
        if let Some(previous) = self.take_cursor(component) {
            cursor.time_us = cursor.time_us.min(previous.time_us);
            cursor.encoded_key = cursor.encoded_key.min(previous.encoded_key);
        }
        self.wake_times.insert((cursor.time_us, component));
        self.cursors.insert(component, cursor);
    }

    fn take_cursor(&mut self, component: HolderId) -> Option<Cursor> {
        let cursor = self.cursors.remove(&component)?;
        self.wake_times.remove(&(cursor.time_us, component));
        Some(cursor)
    }
}

impl Kernel {
    /// The timers of `component` are about to be exported.
    pub(crate) fn unload_timers(&mut self, component: HolderId) {
        self.alarms.timers.take_cursor(component);
        self.alarms.timers.skipped_times_us.remove(&component);
        self.alarms.held_timers.remove_component(component);
        self.alarms.settlement_barrier.remove_search(component);
        self.alarms.timer_order.remove_component(component);
    }

    pub(crate) fn load_imported_timers(&mut self, component: HolderId) {
        self.load_imported_timer_order(component);

        let encoded_key = KeyRange::from_prefix::<TimerKey>(component).start;
        self.alarms.timers.rewind_cursor(component, 0, encoded_key);
        self.wake_alarm_task_at(0);
    }

    /// Notifies the watcher `name` after `delay`. Returns that service time.
    pub(crate) fn set_timer(
        &mut self,
        component: HolderId,
        name: LocalName,
        delay: Duration,
        alarm: Alarm,
    ) -> u64 {
        let time_us = self.get_service_time_us().saturating_add(delay.as_micros() as u64);
        self.set_timer_at(component, name, time_us, alarm)
    }

    /// Returns `time_us`, which can be in the past only while `component` is stopped.
    pub(crate) fn set_timer_at(
        &mut self,
        component: HolderId,
        name: LocalName,
        time_us: u64,
        alarm: Alarm,
    ) -> u64 {
        let key = TimerKey(component, time_us, name);
        self.alarms.timers.rewind_cursor(component, time_us, key.to_bytes());
        self.store.insert(key, alarm);
        self.wake_alarm_task_at(time_us);
        time_us
    }

    pub(crate) fn cancel_timer(&mut self, component: HolderId, (time_us, name): AlarmHandle) {
        let key = TimerKey(component, time_us, name);
        let review_us = self.get_service_time_us() + CANCELLATION_REVIEW_DELAY_US;
        let timers = &mut self.alarms.timers;
        if timers.cursors.get(&component).is_some_and(|cursor| cursor.time_us == time_us) {
            timers.rewind_cursor(component, review_us, key.to_bytes());
            self.wake_alarm_task_at(review_us);
        }
        self.store.delete(key);
    }

    /// Returns the cursor of `component` to its skipped timers, if their flush has ended. Precedes each read of its
    /// due timers, so that no ordered timer passes a skipped one.
    pub(super) fn revisit_skipped_timers(&mut self, component: HolderId) {
        self.get_flushed_end_us(component);
        if !self.has_running_timer_flush(component)
            && let Some(time_us) = self.alarms.timers.skipped_times_us.remove(&component)
        {
            let encoded_key = KeyRange::from_prefix::<TimerKey>((component, time_us)).start;
            self.alarms.timers.rewind_cursor(component, time_us, encoded_key);
        }
    }

    /// Does nothing if the timer was cancelled while it was held.
    pub(super) fn fire_timer(&mut self, component: HolderId, (time_us, name): AlarmHandle) {
        if let Some(alarm) = self.store.remove(TimerKey(component, time_us, name)) {
            self.handle_watcher_alarm(component, name, matches!(alarm, Alarm::NotifyWatcher));
        }
    }

    /// Loads some cursors, or else wakes one component that has a due timer. Returns false if idle.
    pub(super) fn advance_timers(&mut self) -> bool {
        let due_end_us = self.get_due_end_us();
        let timers = &mut self.alarms.timers;
        if !timers.unloaded.is_empty() {
            let page =
                self.store.scan_bounded_page::<TimerKey>(&mut timers.unloaded, PAGE_ROW_COUNT);
            for (key @ TimerKey(component, time_us, _), _) in page {
                timers.rewind_cursor(component, time_us, key.to_bytes());
                let component_end = KeyRange::from_prefix::<TimerKey>(component).end;
                timers.unloaded.start =
                    component_end.max(std::mem::take(&mut timers.unloaded.start));
            }
            return true;
        }
        let first = timers.wake_times.first().filter(|(time_us, _)| *time_us < due_end_us);
        let Some(&entry @ (_, component)) = first else { return false };
        timers.wake_times.remove(&entry);
        self.wake_timer_task(component);
        true
    }

    /// Returns whether `component` may have a due timer that is not held. If not, schedules its wake-up.
    pub(super) fn review_timer_cursor(&mut self, component: HolderId) -> bool {
        let Some(&Cursor { time_us, .. }) = self.alarms.timers.cursors.get(&component) else {
            return false;
        };
        let is_due = time_us < self.get_due_end_us();
        if !is_due {
            self.alarms.timers.wake_times.insert((time_us, component));
            self.wake_alarm_task_at(time_us);
        }
        is_due
    }

    /// Returns the next due timers of `component`, which must have a cursor and no held timer. Each comes with
    /// whether it is ordered. Skips the ordered ones that wait for a flush.
    pub(super) fn read_due_timers(&mut self, component: HolderId) -> Vec<(AlarmHandle, bool)> {
        let cursor = self.alarms.timers.take_cursor(component).expect("component has a cursor");
        let mut range =
            KeyRange { start: cursor.encoded_key, ..KeyRange::from_prefix::<TimerKey>(component) };
        let page = self.store.scan_bounded_page::<TimerKey>(&mut range, PAGE_ROW_COUNT);
        let due_end_us = self.get_due_end_us();
        let mut next_cursor =
            (!range.is_empty()).then_some(Cursor { encoded_key: range.start, ..cursor });
        let mut due_timers = Vec::new();
        for (key @ TimerKey(_, time_us, name), alarm) in page {
            if due_end_us <= time_us {
                next_cursor = Some(Cursor { encoded_key: key.to_bytes(), time_us });
                break;
            }
            let is_ordered = matches!(alarm, Alarm::NotifyWatcher);
            if is_ordered && !self.request_timer_flush(component, time_us, due_end_us) {
                let skipped_us =
                    self.alarms.timers.skipped_times_us.entry(component).or_insert(time_us);
                *skipped_us = time_us.min(*skipped_us);
            } else {
                due_timers.push(((time_us, name), is_ordered));
            }
        }
        self.alarms.timers.cursors.extend(next_cursor.map(|cursor| (component, cursor)));
        due_timers
    }
}
