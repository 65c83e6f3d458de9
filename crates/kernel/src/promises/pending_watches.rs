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
}

impl PendingWatches {
    /// Returns the first of `count` new numbers.
    pub fn allocate_numbers(&mut self, count: u64) -> u64 {
        self.next_number += count;
        self.next_number - count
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

    /// Finds the last element of `numbers` before `number_end` that may stand for a watch of `component`.
    fn find_number(&self, component: HolderId, number_end: u64) -> Option<(HolderId, u64)> {
        [component, ANY_COMPONENT].into_iter().find_map(|holder| {
            self.numbers.range((holder, 0)..(holder, number_end)).next_back().copied()
        })
    }

    pub fn has_watch(&self, component: HolderId, number_end: u64) -> bool {
        self.find_number(component, number_end).is_some()
    }

    /// If the proof for the watcher `name` has to wait, returns when to ask again.
    pub fn hold_proof(
        &mut self,
        component: HolderId,
        name: LocalName,
        has_final_messages: bool,
    ) -> Option<Duration> {
        let mut proof = self.held_proofs.remove(&(component, name)).unwrap_or_default();
        let number_end = proof.number_end.unwrap_or(self.next_number);
        self.find_number(component, number_end)?;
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
    /// If `component` may have a pending watch, returns a number above those of all its pending watches.
    pub(crate) fn find_pending_watch_end(&mut self, component: HolderId) -> Option<u64> {
        let number_end = self.pending_watches.next_number;
        (self.pending_watches.has_watch(component, number_end)
            && self.store.get(UsageKey(component))?.live.watchers > 0)
            .then_some(number_end)
    }

    /// Holds `lane` until one of the component's pending watches before `number_end` ends.
    pub(crate) fn await_watches(&mut self, component: HolderId, lane: Lane, number_end: u64) {
        let number = self.pending_watches.find_number(component, number_end);
        let lanes = self.pending_watches.held_lanes.entry(number.expect("a watch is pending"));
        lanes.or_default().push((component, lane));
        self.scheduler.hold_lane(component, lane);
    }

    fn remove_watch_number(&mut self, number: (HolderId, u64)) {
        self.pending_watches.numbers.remove(&number);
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
