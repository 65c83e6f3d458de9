//! Finds the settlements of this shard that can still add an event to a component's inbox.
//!
//! A [queued settlement](crate::promises::settlements) has yet to notify watchers and to forward messages, its
//! own and those of its followers. A due timer, and the answer to a [flush of senders](crate::ordering::senders),
//! waits only for the cascades that began before it and can reach its component. All of this state is volatile.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use vatwork_types::ComponentId;

use crate::{
    Kernel,
    identity::{HolderId, Identity, PromiseId},
    scheduler::Task,
    storage::{
        KeyRange,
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
    Component(ComponentId),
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

#[derive(Default)]
pub struct SettlementBarrier {
    /// By the index of their group.
    settlements: FxHashMap<u64, PendingSettlement>,
    /// The number of `settlements` in each cascade. Never 0.
    cascade_sizes: BTreeMap<u64, usize>,
    /// Each with the origin and the index of its group.
    reaches: BTreeSet<(Reach, u64, u64)>,
    /// By the origin of the cascade that each task waits for.
    waiting_tasks: BTreeMap<u64, BTreeSet<Task>>,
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

    /// Returns whether there is a cascade to wait for.
    fn await_origin(&mut self, origin: Option<u64>, task: Task) -> bool {
        origin.map(|origin| self.waiting_tasks.entry(origin).or_default().insert(task)).is_some()
    }

    fn find_forwarding_origin(&self, component: ComponentId, origin_end: u64) -> Option<u64> {
        let mut reaches = [Reach::Component(component), Reach::AnyComponent].into_iter();
        reaches.find_map(|reach| self.find_reaching_origin(reach, origin_end))
    }
}

impl Kernel {
    pub(crate) fn raise_settlement_barrier(&mut self, index: u64, promise: PromiseId, origin: u64) {
        let value = self.store.get_promise(promise).outcome.iter().flatten().next();
        let forwarding_reach = match value.and_then(|value| value.as_slot()).copied() {
            Some(Identity::Promise(_)) => Some(Reach::AnyComponent),
            slot => slot.and_then(|slot| slot.get_receiver()).map(Reach::Component),
        };
        let settlement = PendingSettlement { promise, origin, forwarding_reach };
        self.alarms.settlement_barrier.add_settlement(index, settlement);
    }

    pub(crate) fn lower_settlement_barrier(&mut self, index: u64) {
        let Some(origin) = self.alarms.settlement_barrier.remove_settlement(index) else {
            return;
        };
        let tasks = self.alarms.settlement_barrier.waiting_tasks.remove(&origin);
        tasks.into_iter().flatten().for_each(|task| self.wake_task(task));
    }

    /// Returns whether a cascade before `origin_end` may still forward a message to `component`. If so, its end
    /// wakes `task`.
    pub(crate) fn await_forwarded_messages(
        &mut self,
        task: Task,
        component: ComponentId,
        origin_end: u64,
    ) -> bool {
        let barrier = &mut self.alarms.settlement_barrier;
        let origin = barrier.find_forwarding_origin(component, origin_end);
        barrier.await_origin(origin, task)
    }

    /// Like [`Self::await_forwarded_messages`], for any event of a component of this shard.
    pub(super) fn await_cascades(
        &mut self,
        task: Task,
        component: HolderId,
        origin_end: u64,
    ) -> bool {
        let origin = self.find_preceding_origin(component, origin_end);
        self.alarms.settlement_barrier.await_origin(origin, task)
    }

    /// Finds a cascade before `origin_end` that may still add an event to the inbox of `component`.
    fn find_preceding_origin(&mut self, component: HolderId, origin_end: u64) -> Option<u64> {
        let barrier = &self.alarms.settlement_barrier;
        let oldest_origin = barrier.find_oldest_origin(origin_end)?;
        if let Some(origin) =
            barrier.find_forwarding_origin(self.get_component_id(component), origin_end)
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
