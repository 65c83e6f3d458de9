//! Holds a termination proof until the component's earlier watches have caught up with their promises.
//!
//! A proof [waits for](super::propagation) the subscribers that a promise had when it settled. A watch is
//! *pending* while it may have missed that: its promise had settled before and has yet to serve it, or is
//! [unconfirmed](super::confirmations). This state is volatile, and a new leader rebuilds it with scans.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    time::Duration,
};

use rustc_hash::FxHashMap;
use vatwork_abi::LocalName;
use vatwork_types::ComponentId;

use super::incomplete_joins::IncompleteJoins;
use crate::{
    Kernel,
    identity::{HolderId, PromiseId},
    storage::{
        rows::{Lane, Subscription},
        schema::UsageKey,
    },
};

/// A held proof checks its condition again after half of its wait so far, within these bounds.
const MIN_REVIEW_DELAY: Duration = Duration::from_millis(5);
const MAX_REVIEW_DELAY: Duration = Duration::from_secs(1);
/// Stands for the components whose watches a scan has yet to find.
const ANY_COMPONENT: HolderId = HolderId::KERNEL;

/// The holder and the number of a pending watch, a scan or a [joined result](super::incomplete_joins).
pub type WatchNumber = (HolderId, u64);

#[derive(Default)]
struct HeldProof {
    /// It follows the watches before this number. `None` while final messages can make further ones.
    number_end: Option<u64>,
    waited_duration: Duration,
}

#[derive(Default)]
pub struct PendingWatches {
    /// The element of `numbers` for each pending subscription.
    subscriptions: BTreeMap<(PromiseId, u64), (HolderId, u64)>,
    numbers: BTreeSet<(HolderId, u64)>,
    next_number: u64,
    held_proofs: FxHashMap<(HolderId, LocalName), HeldProof>,
    /// The inbox lanes that are held until an element of `numbers` is removed.
    held_lanes: FxHashMap<(HolderId, u64), Vec<(HolderId, Lane)>>,
    pub(super) joins: IncompleteJoins,
}

impl PendingWatches {
    /// Returns the first of `count` new numbers.
    pub fn allocate_numbers(&mut self, count: u64) -> u64 {
        self.next_number += count;
        self.next_number - count
    }

    /// Returns the number of `subscription` if it is pending, or that of a scan which may have yet to find it, or
    /// else a new one.
    pub(super) fn assign_number(&mut self, Subscription { promise, index }: Subscription) -> u64 {
        let first_scan = self.numbers.range((ANY_COMPONENT, 0)..(ANY_COMPONENT, u64::MAX)).next();
        match self.subscriptions.get(&(promise, index)).or(first_scan) {
            Some((_, number)) => *number,
            None => self.allocate_numbers(1),
        }
    }

    /// Holds every later proof until the scan that assigns the numbers from `first_number` on has ended.
    pub fn begin_scan(&mut self, first_number: u64) {
        self.numbers.insert((ANY_COMPONENT, first_number));
    }

    /// A watch that is already pending keeps its number.
    pub fn add_watch(&mut self, component: HolderId, subscription: Subscription, number: u64) {
        let Subscription { promise, index } = subscription;
        if let Entry::Vacant(entry) = self.subscriptions.entry((promise, index)) {
            self.numbers.insert(*entry.insert((component, number)));
        }
    }

    /// Finds a number before `number_end` that an event of `component` with `proofs` has to wait for.
    pub fn find_number(
        &self,
        component: HolderId,
        proofs: &[ComponentId],
        number_end: u64,
    ) -> Option<WatchNumber> {
        let watch = [component, ANY_COMPONENT].into_iter().find_map(|holder| {
            self.numbers.range((holder, 0)..(holder, number_end)).next_back().copied()
        });
        watch.or_else(|| Some((component, self.joins.find_number(component, proofs, number_end)?)))
    }

    /// If the proof for the watcher `name` has to wait, returns when to ask again.
    pub fn hold_proof(
        &mut self,
        component: HolderId,
        name: LocalName,
        proofs: &[ComponentId],
        has_final_messages: bool,
    ) -> Option<Duration> {
        let mut proof = self.held_proofs.remove(&(component, name)).unwrap_or_default();
        let number_end = proof.number_end.unwrap_or(self.next_number);
        self.find_number(component, proofs, number_end)?;
        proof.number_end = (!has_final_messages).then_some(number_end);
        let delay = (proof.waited_duration / 2).clamp(MIN_REVIEW_DELAY, MAX_REVIEW_DELAY);
        proof.waited_duration += delay;
        self.held_proofs.insert((component, name), proof);
        Some(delay)
    }

    pub fn remove_proof(&mut self, component: HolderId, name: LocalName) {
        self.held_proofs.remove(&(component, name));
    }
}

impl Kernel {
    /// If an event of `component` with `proofs` has to wait for a watch, returns a number above those of all watches.
    pub(crate) fn find_pending_watch_end(
        &mut self,
        component: HolderId,
        proofs: &[ComponentId],
    ) -> Option<u64> {
        let number_end = self.pending_watches.next_number;
        (self.pending_watches.find_number(component, proofs, number_end).is_some()
            && self.store.get(UsageKey(component))?.live.watchers > 0)
            .then_some(number_end)
    }

    /// Holds `lane` until the watch with `number` ends.
    pub(crate) fn await_watches(&mut self, component: HolderId, lane: Lane, number: WatchNumber) {
        self.pending_watches.held_lanes.entry(number).or_default().push((component, lane));
        self.scheduler.hold_lane(component, lane);
    }

    fn remove_watch_number(&mut self, number: WatchNumber) {
        self.pending_watches.numbers.remove(&number);
        self.release_waiting_lanes(number);
    }

    pub(super) fn release_waiting_lanes(&mut self, number: WatchNumber) {
        for (component, lane) in self.pending_watches.held_lanes.remove(&number).unwrap_or_default()
        {
            self.scheduler.release_lane(component, lane);
        }
    }

    pub(super) fn end_watch_scan(&mut self, first_number: u64) {
        self.remove_watch_number((ANY_COMPONENT, first_number));
    }

    /// The subscription has been served or cancelled.
    pub(super) fn end_pending_watch(&mut self, Subscription { promise, index }: Subscription) {
        if let Some(number) = self.pending_watches.subscriptions.remove(&(promise, index)) {
            self.remove_watch_number(number);
        }
    }

    pub(super) fn end_pending_watches(&mut self, promise: PromiseId) {
        let range = (promise, 0)..(promise, u64::MAX);
        let watches = self.pending_watches.subscriptions.extract_if(range, |_, _| true);
        for (_, number) in Vec::from_iter(watches) {
            self.remove_watch_number(number);
        }
    }
}
