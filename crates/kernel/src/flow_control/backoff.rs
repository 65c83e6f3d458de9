//! Delays the rejections of a call that is retried again and again.
//!
//! Each rejection has its own delay, however many calls its caller retries at once. That alone would let a
//! caller that answers one rejection with two calls double its traffic after every delay. So each handled
//! rejection earns a *permit* for one more, and the delays of the rejections without one add up.

use std::{collections::BTreeSet, time::Duration};

use rustc_hash::FxHashMap;
use vatwork_types::{ComponentId, MonotonicTime};

use crate::{
    Kernel,
    flow_control::{delayed_results::DelayedResults, pruning::Pruner},
    identity::{HolderId, Message, PromiseId, RetryChain, Sender},
    transaction::Transaction,
};

/// A call and this many retries of it are rejected without delay.
const UNDELAYED_RETRY_COUNT: u8 = 1;
const INITIAL_BACKOFF: Duration = Duration::from_millis(1);
/// A caller multiplies its retries once its summed delays exceed this multiple of a single one.
const MAX_TOLERATED_DELAY_COUNT: u32 = 16;
const MAX_KNOWN_PROOF_COUNT: usize = 1024;

#[derive(Default)]
struct Caller {
    permit_count: u64,
    /// Until this time, a handler that makes several calls and does not join them earns no permit.
    multiplication_end: MonotonicTime,
    /// The proofs in its recent repeated rejections.
    known_proofs: BTreeSet<ComponentId>,
}

#[derive(Default)]
pub struct Backoff {
    callers: FxHashMap<HolderId, Caller>,
    /// When the summed delays of each caller and callee end.
    ends: FxHashMap<(HolderId, Option<ComponentId>), MonotonicTime>,
    pruner: Pruner,
    pub delayed_results: DelayedResults,
}

impl Backoff {
    /// Returns whether any of `proofs` is new to the repeated rejections of `caller`.
    pub fn record_proofs(&mut self, caller: HolderId, proofs: &[ComponentId]) -> bool {
        let known_proofs = &mut self.callers.entry(caller).or_default().known_proofs;
        let has_new_proof = proofs.iter().any(|proof| !known_proofs.contains(proof));
        if has_new_proof && known_proofs.len() >= MAX_KNOWN_PROOF_COUNT {
            known_proofs.clear();
        }
        known_proofs.extend(proofs);
        has_new_proof
    }

    pub fn is_multiplying(&self, caller: HolderId, now: MonotonicTime) -> bool {
        self.callers.get(&caller).is_some_and(|state| now < state.multiplication_end)
    }

    pub fn remove_caller(&mut self, caller: HolderId) {
        self.callers.remove(&caller);
    }
}

impl Kernel {
    /// Returns how long the rejection of `promise`, which ends `retry`, is withheld from `caller`.
    pub(crate) fn reserve_backoff(
        &mut self,
        caller: HolderId,
        promise: PromiseId,
        retry: RetryChain,
    ) -> Option<Duration> {
        let exponent = retry.length.checked_sub(UNDELAYED_RETRY_COUNT + 2)?;
        let max_delay = self.config.max_rejection_backoff;
        let delay = (INITIAL_BACKOFF * (1 << exponent.min(30))).min(max_delay);
        if delay.is_zero() {
            return None;
        }
        self.statistics.delayed_rejection_count += 1;
        // The permit of a call from an earlier epoch or another shard may have been lost with its leader, or by a move.
        if promise.shard != self.shard || promise.epoch != self.names.get_epoch() {
            return Some(delay);
        }
        let callee = self.store.get_promise(promise).callee;
        let (Backoff { callers, ends, pruner, .. }, now) = (&mut self.backoff, self.now.monotonic);
        let state = callers.entry(caller).or_default();
        if state.permit_count > 0 {
            state.permit_count -= 1;
            return Some(delay);
        }
        pruner.prune_map(ends, |end| *end <= now);
        let end = ends.entry((caller, callee)).or_default();
        *end = now.max(*end) + delay;
        if state.multiplication_end <= now && *end <= now + delay * MAX_TOLERATED_DELAY_COUNT {
            return Some(delay);
        }
        state.multiplication_end = state.multiplication_end.max(*end);
        Some(end.duration_since(now))
    }

    /// `transaction` handles a notification, and is about to commit.
    pub(crate) fn grant_retry_permit(&mut self, transaction: &Transaction) {
        if transaction.get_retry_chain().length <= UNDELAYED_RETRY_COUNT {
            return;
        }
        let is_to_self = |message: &&Message| {
            message.target.get_component().map(Sender::from_component) == Some(message.sender)
        };
        let is_call = |message: &&Message| message.reply.is_some() || is_to_self(message);
        // A join continues the chains of all its calls in one delivery.
        let delivery_count =
            transaction.count_watchers() + transaction.iter_messages().filter(is_to_self).count();
        let has_several_calls =
            delivery_count > 1 && transaction.iter_messages().filter(is_call).count() > 1;
        let caller = transaction.get_holder();
        // The permit of a chain that succeeds is never used, so only pending work can justify one.
        let max_count = self.store.get_usage_mut(caller).live.watchers
            + self.scheduler.get_queue_length(caller);
        let state = self.backoff.callers.entry(caller).or_default();
        if !has_several_calls || state.multiplication_end <= self.now.monotonic {
            state.permit_count = max_count.min(state.permit_count + 1);
        }
    }
}
