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
    identity::{HolderId, PromiseId},
    storage::rows::Subscription,
};

/// A held proof checks its condition again after half of its wait so far, within these bounds.
const MIN_REVIEW_DELAY: Duration = Duration::from_millis(5);
const MAX_REVIEW_DELAY: Duration = Duration::from_secs(1);
/// Stands for the components whose watches a scan has yet to find.
const ANY_COMPONENT: HolderId = HolderId::KERNEL;

struct HeldProof {
    /// It follows the watches before this number.
    number_end: u64,
    waited_duration: Duration,
}

#[derive(Default)]
pub struct PendingWatches {
    /// The element of `numbers` for each pending subscription.
    subscriptions: BTreeMap<(PromiseId, u64), (HolderId, u64)>,
    numbers: BTreeSet<(HolderId, u64)>,
    next_number: u64,
    held_proofs: FxHashMap<(HolderId, LocalName), HeldProof>,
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

    pub fn end_scan(&mut self, first_number: u64) {
        self.numbers.remove(&(ANY_COMPONENT, first_number));
    }

    /// A watch that is already pending keeps its number.
    pub fn add_watch(&mut self, component: HolderId, subscription: Subscription, number: u64) {
        let Subscription { promise, index } = subscription;
        if let Entry::Vacant(entry) = self.subscriptions.entry((promise, index)) {
            self.numbers.insert(*entry.insert((component, number)));
        }
    }

    /// `subscription` has been served or cancelled.
    pub fn remove_watch(&mut self, Subscription { promise, index }: Subscription) {
        if let Some(number) = self.subscriptions.remove(&(promise, index)) {
            self.numbers.remove(&number);
        }
    }

    pub fn remove_watches(&mut self, promise: PromiseId) {
        let range = (promise, 0)..(promise, u64::MAX);
        for (_, number) in self.subscriptions.extract_if(range, |_, _| true) {
            self.numbers.remove(&number);
        }
    }

    /// If the proof for the watcher `name` has to wait, returns when to ask again.
    pub fn hold_proof(&mut self, component: HolderId, name: LocalName) -> Option<Duration> {
        let new_proof = HeldProof { number_end: self.next_number, waited_duration: Duration::ZERO };
        let mut proof = self.held_proofs.remove(&(component, name)).unwrap_or(new_proof);
        [component, ANY_COMPONENT].into_iter().find_map(|holder| {
            self.numbers.range((holder, 0)..(holder, proof.number_end)).next()
        })?;
        let delay = (proof.waited_duration / 2).clamp(MIN_REVIEW_DELAY, MAX_REVIEW_DELAY);
        proof.waited_duration += delay;
        self.held_proofs.insert((component, name), proof);
        Some(delay)
    }

    /// Makes the next [`Self::hold_proof`] for the watcher `name` return `None`.
    pub fn exempt_proof(&mut self, component: HolderId, name: LocalName) {
        let proof = HeldProof { number_end: 0, waited_duration: Duration::ZERO };
        self.held_proofs.insert((component, name), proof);
    }

    pub fn remove_proof(&mut self, component: HolderId, name: LocalName) {
        self.held_proofs.remove(&(component, name));
    }
}
