//! Holds a termination proof until the component's earlier watches have caught up with their promises.
//!
//! A proof [waits for](super::propagation) the subscribers that a promise had when it settled. A watch is
//! *pending* while it may have missed that: its promise had settled before and has yet to serve it, or the
//! promise's shard has yet to answer the proxy's subscription. This state is volatile.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rustc_hash::{FxHashMap, FxHashSet};
use vatwork_abi::LocalName;

use crate::{
    identity::{HolderId, PromiseId},
    storage::rows::Subscription,
};

/// A held proof checks its condition again after half of its wait so far, within these bounds.
const MIN_REVIEW_DELAY: Duration = Duration::from_millis(5);
const MAX_REVIEW_DELAY: Duration = Duration::from_secs(1);

struct HeldProof {
    /// It follows the watches before this number.
    number_end: u64,
    waited_duration: Duration,
}

#[derive(Default)]
pub struct PendingWatches {
    /// The proxies whose subscription has no answer yet.
    unanswered_proxies: FxHashSet<PromiseId>,
    /// The element of `numbers` for each pending subscription.
    subscriptions: BTreeMap<(PromiseId, u64), (HolderId, u64)>,
    numbers: BTreeSet<(HolderId, u64)>,
    next_number: u64,
    held_proofs: FxHashMap<(HolderId, LocalName), HeldProof>,
}

impl PendingWatches {
    pub fn record_subscription(&mut self, proxy: PromiseId) {
        self.unanswered_proxies.extend((!proxy.is_monitor).then_some(proxy));
    }

    /// The watches of `proxy` stay pending until they are served.
    pub fn record_settlement(&mut self, proxy: PromiseId) {
        self.unanswered_proxies.remove(&proxy);
    }

    /// The promise of `proxy` was unsettled when its shard received the subscription.
    pub fn confirm_subscription(&mut self, proxy: PromiseId) {
        if self.unanswered_proxies.remove(&proxy) {
            let range = (proxy, 0)..(proxy, u64::MAX);
            for (_, number) in self.subscriptions.extract_if(range, |_, _| true) {
                self.numbers.remove(&number);
            }
        }
    }

    pub fn add_watch(&mut self, component: HolderId, subscription: Subscription, is_settled: bool) {
        let Subscription { promise, index } = subscription;
        if !promise.is_monitor && (is_settled || self.unanswered_proxies.contains(&promise)) {
            self.subscriptions.insert((promise, index), (component, self.next_number));
            self.numbers.insert((component, self.next_number));
            self.next_number += 1;
        }
    }

    /// `subscription` has been served or cancelled.
    pub fn remove_watch(&mut self, Subscription { promise, index }: Subscription) {
        if let Some(number) = self.subscriptions.remove(&(promise, index)) {
            self.numbers.remove(&number);
        }
    }

    /// If the proof for the watcher `name` has to wait, returns when to ask again.
    pub fn hold_proof(&mut self, component: HolderId, name: LocalName) -> Option<Duration> {
        let new_proof = HeldProof { number_end: self.next_number, waited_duration: Duration::ZERO };
        let mut proof = self.held_proofs.remove(&(component, name)).unwrap_or(new_proof);
        self.numbers.range((component, 0)..(component, proof.number_end)).next()?;
        let delay = (proof.waited_duration / 2).clamp(MIN_REVIEW_DELAY, MAX_REVIEW_DELAY);
        proof.waited_duration += delay;
        self.held_proofs.insert((component, name), proof);
        Some(delay)
    }

    pub fn remove_proof(&mut self, component: HolderId, name: LocalName) {
        self.held_proofs.remove(&(component, name));
    }
}
