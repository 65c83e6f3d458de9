//! Moves a component's due timers to its inbox, each behind the events that this shard had saved by then.
//!
//! Those can still be in a [settlement](super::settlement_barrier) or in a [deferred](crate::channels::deferral)
//! segment. An ordered timer gets here only after its flushes. All of this state is volatile.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::{
    Kernel,
    identity::HolderId,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::rows::AlarmHandle,
};

/// The cascades and deferred segments from these numbers on began after a timer was due.
#[derive(Clone, Copy)]
struct Snapshot {
    origin_end: u64,
    arrival_end: u64,
}

#[derive(Default)]
pub struct HeldTimers {
    /// In order. No queue is empty.
    queues: FxHashMap<HolderId, VecDeque<(AlarmHandle, Snapshot)>>,
    /// For the ordered and the unordered due timers of a component: the latest snapshot, and the service time
    /// before which it covers them. Otherwise each page of timers would wait for all that has arrived meanwhile.
    snapshots: FxHashMap<(HolderId, bool), (Snapshot, u64)>,
}

impl HeldTimers {
    pub(super) fn remove_component(&mut self, component: HolderId) {
        self.queues.remove(&component);
        self.snapshots.retain(|(holder, _), _| *holder != component);
    }
}

fn get_timer_task(component: HolderId) -> Task {
    Task::new(TaskKind::HeldTimers, component, WorkClass::Foreground)
}

impl Kernel {
    pub(crate) fn wake_timer_task(&mut self, component: HolderId) {
        self.wake_task(get_timer_task(component));
    }

    /// A flush of `component` has ended, or is no longer needed.
    pub(crate) fn resume_held_timers(&mut self, component: HolderId) {
        if self.alarms.timers.has_skipped_timers(component) {
            self.wake_timer_task(component);
        }
    }

    fn obtain_snapshot(&mut self, component: HolderId, time_us: u64, is_ordered: bool) -> Snapshot {
        let latest = self.alarms.held_timers.snapshots.get(&(component, is_ordered));
        if let Some((snapshot, _)) = latest.filter(|(_, end_us)| time_us < *end_us) {
            return *snapshot;
        }
        let (origin_end, arrival_end) =
            (self.settlements.seal_origins(), self.channels.deferred.get_arrival_end());
        let snapshot = Snapshot { origin_end, arrival_end };
        self.alarms.settlement_barrier.remove_search(component);
        let flushed_end_us = if is_ordered { self.get_flushed_end_us(component) } else { u64::MAX };
        let end_us = self.get_due_end_us().min(self.get_service_time_us()).min(flushed_end_us);
        self.alarms.held_timers.snapshots.insert((component, is_ordered), (snapshot, end_us));
        snapshot
    }

    /// Returns whether `component`, which has no held timer, may have a due one to read.
    fn review_due_timers(&mut self, component: HolderId) -> bool {
        self.revisit_skipped_timers(component);
        let has_due_timers = self.review_timer_cursor(component);
        if !has_due_timers {
            self.alarms.settlement_barrier.remove_search(component);
            for is_ordered in [false, true] {
                self.alarms.held_timers.snapshots.remove(&(component, is_ordered));
            }
            if !self.alarms.timers.has_skipped_timers(component) {
                self.end_timer_flushes(component);
            }
        }
        has_due_timers
    }

    pub(crate) fn run_held_timer_step(&mut self, component: HolderId) -> TaskState {
        // The end of a move wakes this task, once this shard's held messages are in the inbox.
        if self.moves.is_stopped(component) {
            return TaskState::Idle;
        }
        if !self.alarms.held_timers.queues.contains_key(&component)
            && self.review_due_timers(component)
        {
            for (alarm, is_ordered) in self.read_due_timers(component) {
                let snapshot = self.obtain_snapshot(component, alarm.0, is_ordered);
                self.alarms
                    .held_timers
                    .queues
                    .entry(component)
                    .or_default()
                    .push_back((alarm, snapshot));
            }
        }
        let queue = self.alarms.held_timers.queues.get(&component);
        let Some(&(alarm, snapshot)) = queue.and_then(VecDeque::front) else {
            return TaskState::from_readiness(self.review_due_timers(component));
        };
        if let Some(peer) = self
            .channels
            .deferred
            .find_sending_peer(self.get_component_id(component), snapshot.arrival_end)
        {
            self.apply_deferred_segment(peer, None);
            return TaskState::Ready;
        }
        if self.await_cascades(get_timer_task(component), snapshot.origin_end) {
            return TaskState::Idle;
        }
        let queue = self.alarms.held_timers.queues.get_mut(&component).expect("a timer is held");
        queue.pop_front();
        let has_more = !queue.is_empty();
        if !has_more {
            self.alarms.held_timers.queues.remove(&component);
        }
        self.fire_timer(component, alarm);
        TaskState::from_readiness(has_more || self.review_due_timers(component))
    }
}
