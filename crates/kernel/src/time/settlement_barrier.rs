//! Holds a due timer until the promises that had settled before it have reached its component's inbox.
//!
//! A [queued settlement](crate::promises::settlements) has yet to notify watchers and to forward
//! messages, its own and those of its followers. A timer waits only for the cascades that can reach
//! its component, and that began before it was due. It also follows the [deferred](crate::channels::deferral)
//! messages for its component, and those that peers have reported in their flow queues. All of this state is volatile.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;

use crate::{
    Kernel,
    identity::{HolderId, Identity, PromiseId},
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        KeyRange,
        rows::AlarmHandle,
        schema::{PromiseKey, UsageKey, WatcherKey},
    },
};

/// A component with more watchers, watched promises and followed ones is assumed to be reached.
const MAX_EXAMINED_COUNT: usize = 256;

/// Whom a group of dependents can reach.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    /// The watchers of this promise and of its known followers.
    Watchers(PromiseId),
    /// The outcome is an object of this component, to which messages are forwarded.
    Component(HolderId),
    /// The outcome is another promise.
    AnyComponent,
    /// It may have followers that record no edge to it.
    AnyUnsettledPromise,
}

struct PendingSettlement {
    promise: PromiseId,
    origin: u64,
    forwarding_reach: Option<Reach>,
}

#[derive(Clone, Copy)]
struct HeldTimer {
    alarm: AlarmHandle,
    /// The cascades, deferred segments and backlog reports from these numbers on began after it was due.
    /// `origin_end` is `None` while a reported backlog can begin further cascades.
    origin_end: Option<u64>,
    arrival_end: u64,
    report_end: u64,
}

#[derive(Default)]
pub struct SettlementBarrier {
    /// By the index of their group.
    settlements: FxHashMap<u64, PendingSettlement>,
    /// The number of `settlements` in each cascade. Never 0.
    cascade_sizes: BTreeMap<u64, usize>,
    /// Each with the origin and the index of its group.
    reaches: BTreeSet<(Reach, u64, u64)>,
    /// In order. No queue is empty.
    held_timers: FxHashMap<HolderId, VecDeque<HeldTimer>>,
    /// For a component with due timers: the ends of its latest held timer, and the service time before which
    /// they cover every timer. Otherwise each page of timers would wait for all that has arrived meanwhile.
    /// The flag in the key is set for the timers whose ends must be taken after a poll.
    snapshots: FxHashMap<(HolderId, bool), (HeldTimer, u64)>,
    /// The origin that the first held timer of a component waits for.
    waiting_components: BTreeSet<(u64, HolderId)>,
}

impl SettlementBarrier {
    fn find_oldest_origin(&self, origin_end: u64) -> Option<u64> {
        self.cascade_sizes.keys().next().copied().filter(|origin| *origin < origin_end)
    }

    pub fn record_unknown_followers(&mut self, index: u64) {
        self.reaches.insert((Reach::AnyUnsettledPromise, self.settlements[&index].origin, index));
    }

    fn add_settlement(&mut self, index: u64, settlement: PendingSettlement) {
        let PendingSettlement { promise, origin, forwarding_reach } = settlement;
        *self.cascade_sizes.entry(origin).or_default() += 1;
        let reaches = forwarding_reach.into_iter().chain([Reach::Watchers(promise)]);
        self.reaches.extend(reaches.map(|reach| (reach, origin, index)));
        self.settlements.insert(index, settlement);
    }

    /// Returns the origin of the group's cascade if that has ended.
    fn remove_settlement(&mut self, index: u64) -> Option<u64> {
        let PendingSettlement { promise, origin, forwarding_reach } =
            self.settlements.remove(&index)?;
        let reaches = [Reach::Watchers(promise), Reach::AnyUnsettledPromise];
        for reach in forwarding_reach.into_iter().chain(reaches) {
            self.reaches.remove(&(reach, origin, index));
        }
        let size = self.cascade_sizes.get_mut(&origin).expect("settlement is in its cascade");
        *size -= 1;
        (*size == 0).then(|| self.cascade_sizes.remove(&origin)).map(|_| origin)
    }

    fn find_reaching_origin(&self, reach: Reach, origin_end: u64) -> Option<u64> {
        let (first_reach, origin, _) = self.reaches.range((reach, 0, 0)..).next()?;
        (*first_reach == reach && *origin < origin_end).then_some(*origin)
    }
}

impl Kernel {
    pub(crate) fn raise_settlement_barrier(&mut self, index: u64, promise: PromiseId, origin: u64) {
        let value = self.store.get_promise(promise).outcome.iter().flatten().next();
        let forwarding_reach = match value.and_then(|value| value.as_slot()).copied() {
            Some(Identity::Promise(_)) => Some(Reach::AnyComponent),
            Some(Identity::Object(object)) => {
                self.find_local_holder(object.owner).map(Reach::Component)
            }
            _ => None,
        };
        let settlement = PendingSettlement { promise, origin, forwarding_reach };
        self.alarms.settlement_barrier.add_settlement(index, settlement);
    }

    pub(crate) fn lower_settlement_barrier(&mut self, index: u64) {
        let Some(origin) = self.alarms.settlement_barrier.remove_settlement(index) else {
            return;
        };
        let waiters = (origin, HolderId::KERNEL)..(origin + 1, HolderId::KERNEL);
        let waiting_components = &mut self.alarms.settlement_barrier.waiting_components;
        for (_, component) in Vec::from_iter(waiting_components.extract_if(waiters, |_| true)) {
            self.wake_timer_task(component);
        }
    }

    pub(super) fn wake_timer_task(&mut self, component: HolderId) {
        self.wake_task(Task::new(TaskKind::HeldTimers, component, WorkClass::Foreground));
    }

    pub(crate) fn resume_held_timers(&mut self, component: HolderId) {
        if self.alarms.settlement_barrier.held_timers.contains_key(&component) {
            self.wake_timer_task(component);
        }
    }

    /// Whether a due timer of any component is held, or waits for a poll.
    pub(crate) fn has_waiting_timers(&self) -> bool {
        !self.alarms.settlement_barrier.held_timers.is_empty()
            || self.get_first_unpolled_time_us().is_some()
    }

    fn hold_due_timers(&mut self, component: HolderId) {
        for (alarm, is_polled) in self.read_due_timers(component) {
            let key = (component, is_polled);
            let snapshot = self.alarms.settlement_barrier.snapshots.get(&key);
            let timer = match snapshot.filter(|(_, end_us)| alarm.0 < *end_us) {
                Some((timer, _)) => HeldTimer { alarm, ..*timer },
                None => {
                    let timer = HeldTimer {
                        alarm,
                        origin_end: Some(self.settlements.seal_origins()),
                        arrival_end: self.deferred.get_arrival_end(),
                        report_end: self.channels.reports.get_arrival_end(),
                    };
                    let polled_end_us = if is_polled { self.get_polled_end_us() } else { u64::MAX };
                    let end_us =
                        self.get_due_end_us().min(self.get_service_time_us()).min(polled_end_us);
                    self.alarms.settlement_barrier.snapshots.insert(key, (timer, end_us));
                    timer
                }
            };
            let timers = self.alarms.settlement_barrier.held_timers.entry(component).or_default();
            timers.push_back(timer);
        }
    }

    /// The state of the task of a component that has no held timer.
    fn finish_held_timers(&mut self, component: HolderId) -> TaskState {
        let has_due_timers = self.review_timer_cursor(component);
        if !has_due_timers {
            for is_polled in [false, true] {
                self.alarms.settlement_barrier.snapshots.remove(&(component, is_polled));
            }
        }
        TaskState::from_readiness(has_due_timers)
    }

    pub(crate) fn run_held_timer_step(&mut self, component: HolderId) -> TaskState {
        if !self.alarms.settlement_barrier.held_timers.contains_key(&component)
            && self.review_timer_cursor(component)
        {
            self.hold_due_timers(component);
        }
        let now_us = self.get_service_time_us();
        let timers = self.alarms.settlement_barrier.held_timers.get_mut(&component);
        let Some(timer) = timers.and_then(VecDeque::front_mut) else {
            return self.finish_held_timers(component);
        };
        let HeldTimer { alarm, arrival_end, report_end, .. } = *timer;
        let reports = &mut self.channels.reports;
        if let Some(time_us) = reports.find_stall_time(component, report_end, now_us) {
            timer.origin_end = None;
            return TaskState::IdleUntil(self.clock.to_monotonic(time_us));
        }
        let origin_end = *timer.origin_end.get_or_insert_with(|| self.settlements.seal_origins());
        if let Some(peer) = self.deferred.find_sending_peer(component, arrival_end) {
            self.apply_deferred_segment(peer, None);
            return TaskState::Ready;
        }
        let origin = self.find_preceding_origin(component, origin_end);
        let barrier = &mut self.alarms.settlement_barrier;
        if let Some(origin) = origin {
            barrier.waiting_components.insert((origin, component));
            return TaskState::Idle;
        }
        let timers = barrier.held_timers.get_mut(&component).expect("a timer is held");
        timers.pop_front();
        let has_more = !timers.is_empty();
        if !has_more {
            barrier.held_timers.remove(&component);
        }
        self.fire_timer(component, alarm);
        if has_more { TaskState::Ready } else { self.finish_held_timers(component) }
    }

    /// Finds a cascade before `origin_end` that may still add an event to the inbox of `component`.
    fn find_preceding_origin(&mut self, component: HolderId, origin_end: u64) -> Option<u64> {
        let barrier = &self.alarms.settlement_barrier;
        let oldest_origin = barrier.find_oldest_origin(origin_end)?;
        let mut reaches = [Reach::Component(component), Reach::AnyComponent].into_iter();
        if let Some(origin) =
            reaches.find_map(|reach| barrier.find_reaching_origin(reach, origin_end))
        {
            return Some(origin);
        }
        self.store.get(UsageKey(component)).filter(|usage| usage.live.watchers > 0)?;
        let mut range = KeyRange::from_prefix::<WatcherKey>(component);
        let watchers = self.store.scan_bounded_page::<WatcherKey>(&mut range, MAX_EXAMINED_COUNT);
        let subscriptions = watchers.iter().flat_map(|(_, watcher)| &watcher.subscriptions);
        let mut promises = Vec::from_iter(subscriptions.map(|subscription| subscription.promise));
        for _ in 0..MAX_EXAMINED_COUNT {
            let Some(promise) = promises.pop() else {
                return (!range.is_empty()).then_some(oldest_origin);
            };
            let origin = match self.store.get(PromiseKey(promise)) {
                Some(row) if row.outcome.is_none() && promise.shard == self.shard => {
                    promises.extend(row.wait_state.as_ref().and_then(|state| state.get_awaited()));
                    barrier.find_reaching_origin(Reach::AnyUnsettledPromise, origin_end)
                }
                _ => barrier.find_reaching_origin(Reach::Watchers(promise), origin_end),
            };
            if origin.is_some() {
                return origin;
            }
        }
        Some(oldest_origin)
    }
}
