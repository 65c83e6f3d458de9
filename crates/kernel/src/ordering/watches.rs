//! Indexes the unserved watches and the incomplete joins of each component that has needed a flush.
//!
//! A flush of a component without an index reads its rows in `watchers`, a page at a time. The index is then kept
//! current until the component has no watcher, so a flush costs nothing for timers, monitors and queued
//! notifications. A monitor announces a flush, so one that is the component's only watcher begins an index.

use std::{collections::BTreeMap, ops::Bound};

use rustc_hash::FxHashMap;
use vatwork_abi::LocalName;
use vatwork_types::{ComponentId, ShardId};

use super::proofs::EventPosition;
use crate::{
    Kernel,
    identity::{HolderId, PromiseId},
    storage::{
        KeyRange,
        rows::{Lane, Subscription},
        schema::{UsageKey, WatcherKey},
    },
};

const SCANNED_ROW_COUNT: usize = 128;

/// A promise, and the index of a watcher among its subscribers.
pub type WatchKey = (PromiseId, u64);
/// A component that has decided or relayed a result. `None` stands for every component.
type Contributor = Option<ComponentId>;

/// A join that has a result, and lacks another.
#[derive(Default)]
struct IncompleteJoin {
    /// Each with the number of its first result.
    contributors: BTreeMap<Contributor, u64>,
    /// Each with the event that an operator can skip to release it.
    held_lanes: BTreeMap<Lane, Option<EventPosition>>,
}

#[derive(Default)]
pub struct WatchIndex {
    /// The rows of `watchers` that have yet to be read.
    unread: KeyRange,
    /// The number of each watch that is not served. Monitors are left out.
    watches: BTreeMap<WatchKey, u64>,
    joins: BTreeMap<LocalName, IncompleteJoin>,
    joins_by_contributor: BTreeMap<(Contributor, u64), LocalName>,
}

#[derive(Default)]
pub struct Watches {
    indexes: FxHashMap<HolderId, WatchIndex>,
    /// Watches and the results of joins are numbered in one sequence.
    next_number: u64,
}

impl WatchIndex {
    pub fn is_complete(&self) -> bool {
        self.unread.is_empty()
    }

    pub fn has_watches(&self) -> bool {
        !self.watches.is_empty()
    }

    /// The shards that have the record of a watched promise, from `start` on.
    pub fn iter_record_shards(&self, start: ShardId) -> impl Iterator<Item = ShardId> {
        let find_shard = |shard| {
            let first_promise = PromiseId { shard, is_monitor: false, epoch: 0, counter: 0 };
            Some(self.watches.range((first_promise, 0)..).next()?.0.0.shard)
        };
        std::iter::successors(find_shard(start), move |shard| {
            find_shard(ShardId(shard.0.checked_add(1)?))
        })
    }

    /// The watches from `start` on, each with its number.
    pub fn iter_watches(&self, start: Bound<WatchKey>) -> impl Iterator<Item = (WatchKey, u64)> {
        self.watches.range((start, Bound::Unbounded)).map(|(key, number)| (*key, *number))
    }

    /// The subscriber index of the last watch of `promise` before the index `end`.
    pub fn find_last_watch(&self, promise: PromiseId, end: u64) -> Option<u64> {
        Some(self.watches.range((promise, 0)..(promise, end)).next_back()?.0.1)
    }
}

impl Watches {
    /// Every watch and joined result so far has a number below this.
    pub fn get_number_end(&self) -> u64 {
        self.next_number
    }

    pub fn find_index(&self, component: HolderId) -> Option<&WatchIndex> {
        self.indexes.get(&component)
    }

    pub fn remove_index(&mut self, component: HolderId) {
        self.indexes.remove(&component);
    }

    /// Finds an incomplete join of `component` that got a result of one of `proofs` before `number_end`.
    pub fn find_join(
        &self,
        component: HolderId,
        proofs: &[ComponentId],
        number_end: u64,
    ) -> Option<LocalName> {
        let joins = &self.indexes.get(&component)?.joins_by_contributor;
        proofs.iter().copied().map(Some).chain([None]).find_map(|contributor| {
            Some(*joins.range((contributor, 0)..(contributor, number_end)).next_back()?.1)
        })
    }

    /// Records that `lane` is held until the join `name`, which [`Self::find_join`] has returned, is complete.
    pub fn add_join_waiter(
        &mut self,
        component: HolderId,
        name: LocalName,
        lane: Lane,
        blocking_event: Option<EventPosition>,
    ) {
        let join = self.indexes.get_mut(&component).and_then(|index| index.joins.get_mut(&name));
        join.expect("awaited join is indexed").held_lanes.insert(lane, blocking_event);
    }

    /// The `blocking_event` of each lane that is held for a join, with that join. It may have left its lane since.
    pub fn iter_blocking_events(
        &self,
        component: HolderId,
    ) -> impl Iterator<Item = (EventPosition, LocalName)> {
        let joins = self.indexes.get(&component).into_iter().flat_map(|index| &index.joins);
        joins.flat_map(|(name, join)| {
            join.held_lanes.values().flatten().map(|event| (*event, *name))
        })
    }

    /// Finds an incomplete join for which a lane of `component` is held.
    pub fn find_awaited_join(&self, component: HolderId) -> Option<LocalName> {
        let mut joins = self.indexes.get(&component)?.joins.iter();
        joins.find(|(_, join)| !join.held_lanes.is_empty()).map(|(name, _)| *name)
    }

    fn insert_watch(&mut self, component: HolderId, watch: Subscription, number: u64) {
        if let Some(index) = self.indexes.get_mut(&component).filter(|_| !watch.promise.is_monitor)
        {
            index.watches.entry((watch.promise, watch.index)).or_insert(number);
        }
    }
}

impl Kernel {
    /// Reads a page of the component's watchers. Returns false if its index was complete already.
    pub(super) fn extend_watch_index(&mut self, component: HolderId) -> bool {
        let index = self.ordering.watches.indexes.entry(component).or_insert_with(|| {
            let unread = KeyRange::from_prefix::<WatcherKey>(component);
            WatchIndex { unread, ..WatchIndex::default() }
        });
        if index.is_complete() {
            return false;
        }
        let page = self.store.scan_bounded_page::<WatcherKey>(&mut index.unread, SCANNED_ROW_COUNT);
        for (WatcherKey(_, name), watcher) in
            page.into_iter().filter(|(_, row)| row.unsettled_count > 0)
        {
            let has_results = watcher.unsettled_count < watcher.subscriptions.len();
            for watch in watcher.subscriptions {
                let is_served = has_results
                    && watch.index < self.store.get_promise(watch.promise).subscribers.start;
                // These watches precede every flush, so they get the first number.
                match is_served {
                    false => self.ordering.watches.insert_watch(component, watch, 0),
                    true => self.add_joined_result(component, name, watch.promise),
                }
            }
        }
        true
    }

    /// Makes every lane of `component` that is held for a join check its conditions again.
    pub(crate) fn release_join_waiters(&mut self, component: HolderId) {
        let index = self.ordering.watches.indexes.get_mut(&component);
        let joins = index.into_iter().flat_map(|index| index.joins.values_mut());
        for (lane, _) in joins.flat_map(|join| std::mem::take(&mut join.held_lanes)) {
            self.scheduler.release_lane(component, lane);
        }
    }

    /// Leaves out timers.
    pub(super) fn has_watchers(&mut self, component: HolderId) -> bool {
        self.store.get(UsageKey(component)).is_some_and(|usage| usage.live.watchers > 0)
    }

    /// Removes the index of `component` if neither a watcher nor a flush needs it.
    pub(super) fn review_watch_index(&mut self, component: HolderId) {
        if self.ordering.watches.find_index(component).is_some()
            && !self.has_watchers(component)
            && !self.ordering.flushes.is_running(component)
        {
            self.ordering.watches.remove_index(component);
        }
    }

    /// A watcher of `component` with `subscriptions` is about to be counted.
    pub(crate) fn index_watches(&mut self, component: HolderId, subscriptions: &[Subscription]) {
        if subscriptions.iter().any(|watch| watch.promise.is_monitor)
            && !self.has_watchers(component)
        {
            self.ordering.watches.indexes.entry(component).or_default();
        }
        let watches = &mut self.ordering.watches;
        watches.next_number += 1;
        for watch in subscriptions {
            watches.insert_watch(component, *watch, watches.next_number - 1);
        }
    }

    /// `watch` is about to notify the watcher `name`.
    pub(crate) fn serve_watch(
        &mut self,
        component: HolderId,
        name: LocalName,
        watch: Subscription,
    ) {
        if self.ordering.watches.find_index(component).is_none() {
            return;
        }
        match self.store.get(WatcherKey(component, name)).map(|watcher| watcher.unsettled_count) {
            Some(2..) => {
                self.end_watch(component, watch);
                self.add_joined_result(component, name, watch.promise);
            }
            _ => self.end_watches(component, name, &[watch]),
        }
    }

    /// The watcher `name`, which had `subscriptions`, is no longer counted.
    pub(crate) fn unindex_watcher(
        &mut self,
        component: HolderId,
        name: LocalName,
        subscriptions: &[Subscription],
    ) {
        self.end_watches(component, name, subscriptions);
        self.review_watch_index(component);
    }

    /// The watcher `name` is complete or removed, and `subscriptions` include its last unserved ones.
    fn end_watches(
        &mut self,
        component: HolderId,
        name: LocalName,
        subscriptions: &[Subscription],
    ) {
        let Some(index) = self.ordering.watches.indexes.get_mut(&component) else { return };
        let IncompleteJoin { contributors, held_lanes } =
            index.joins.remove(&name).unwrap_or_default();
        for key in contributors {
            index.joins_by_contributor.remove(&key);
        }
        held_lanes.into_keys().for_each(|lane| self.scheduler.release_lane(component, lane));
        subscriptions.iter().for_each(|watch| self.end_watch(component, *watch));
    }

    fn end_watch(&mut self, component: HolderId, Subscription { promise, index }: Subscription) {
        let watches = self.ordering.watches.indexes.get_mut(&component);
        if watches.and_then(|watches| watches.watches.remove(&(promise, index))).is_some() {
            self.review_awaited_watches(component, promise);
        }
    }

    /// The settled `promise` is a member of the incomplete join `name`.
    fn add_joined_result(&mut self, component: HolderId, name: LocalName, promise: PromiseId) {
        let Some(origin) = self.store.get_promise(promise).find_origin(promise) else { return };
        let Watches { indexes, next_number } = &mut self.ordering.watches;
        let index = indexes.get_mut(&component).expect("component has an index");
        let join = index.joins.entry(name).or_default();
        for contributor in origin.iter_contributors() {
            join.contributors.entry(contributor).or_insert_with(|| {
                index.joins_by_contributor.insert((contributor, *next_number), name);
                *next_number += 1;
                *next_number - 1
            });
        }
    }
}
