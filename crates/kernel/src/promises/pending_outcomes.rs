//! Indexes the outcomes that have yet to reach an inbox or a channel, so that an
//! [outcome barrier](crate::channels::barriers) can wait for them.
//!
//! The *hop count* of an outcome is the number of channels that it, or the subscription that it answers, has crossed
//! since a delivery caused it. It passes to followers and proxies. This state is volatile, and the outcomes that a
//! new leader inherits have [`UNKNOWN_HOP_COUNT`].
//!
//! A follower or a pipelined call is *recent* if it began after round 0 of a barrier last reached this shard. No
//! barrier has to wait for it, so the hop count restarts there. Otherwise a chain that grows ahead of its outcome
//! would add rounds without a bound.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Kernel,
    channels::flows::{Destination, Flow},
    identity::PromiseId,
};

/// Every round of a barrier waits for the outcomes with this hop count.
pub const UNKNOWN_HOP_COUNT: u32 = u32::MAX;
/// Bounds the memory of `recent_dependents`. Removing an element can only add rounds to a barrier.
const MAX_RECENT_DEPENDENT_COUNT: usize = 100_000;

/// A [group of dependents](super::settlements), or consecutive outcomes in a flow queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct WorkKey {
    pub hop_count: u32,
    /// Identifies its cascade in this shard.
    pub origin: u64,
}

struct QueuedRun {
    key: WorkKey,
    item_count: u64,
}

#[derive(Default)]
pub struct PendingOutcomes {
    /// Of the outcome that is being passed on.
    current_hop_count: u32,
    /// No count is 0.
    work_counts: BTreeMap<WorkKey, usize>,
    /// The items of each flow queue of outcomes, in order. No queue is empty.
    queued_runs: FxHashMap<Flow, VecDeque<QueuedRun>>,
    /// The promise that each recent follower or pipelined call settles.
    recent_dependents: FxHashSet<PromiseId>,
}

impl PendingOutcomes {
    pub fn get_current_hop_count(&self) -> u32 {
        self.current_hop_count
    }

    /// A delivery or a command has made `promise` depend on the outcome of another promise.
    pub fn add_recent_dependent(&mut self, promise: PromiseId) {
        if self.recent_dependents.len() >= MAX_RECENT_DEPENDENT_COUNT {
            self.clear_recent_dependents();
        }
        self.recent_dependents.insert(promise);
    }

    pub fn clear_recent_dependents(&mut self) {
        self.recent_dependents = FxHashSet::default();
    }

    /// Returns the hop count with which the current outcome passes to the dependent that settles `promise`.
    pub fn take_dependent_hop_count(&mut self, promise: PromiseId) -> u32 {
        if self.recent_dependents.remove(&promise) { 0 } else { self.current_hop_count }
    }

    /// Whether a cascade before `origin_end` has work with a hop count of at least `min_hop_count`.
    pub fn has_work(&self, min_hop_count: u32, origin_end: u64) -> bool {
        let find_oldest_key = |hop_count| {
            self.work_counts.range(WorkKey { hop_count, origin: 0 }..).next().map(|(key, _)| *key)
        };
        let find_next_key = |key: &WorkKey| find_oldest_key(key.hop_count.checked_add(1)?);
        std::iter::successors(find_oldest_key(min_hop_count), find_next_key)
            .any(|key| key.origin < origin_end)
    }

    pub fn add_work(&mut self, key: WorkKey) {
        *self.work_counts.entry(key).or_default() += 1;
    }

    /// `item_count` items are in the queue of `flow` when this leader starts.
    pub fn inherit_flow(&mut self, flow: Flow, item_count: u64) {
        if has_outcomes(flow) {
            self.push_run(flow, WorkKey { hop_count: UNKNOWN_HOP_COUNT, origin: 0 }, item_count);
        }
    }

    /// The hop count of the first item in the queue of `flow`.
    pub fn get_head_hop_count(&self, flow: Flow) -> u32 {
        self.queued_runs.get(&flow).map_or(0, |runs| runs[0].key.hop_count)
    }

    fn push_run(&mut self, flow: Flow, key: WorkKey, item_count: u64) {
        self.add_work(key);
        self.queued_runs.entry(flow).or_default().push_back(QueuedRun { key, item_count });
    }
}

/// No proof waits for the rejections of an upgrade or a termination, which are paced.
fn has_outcomes(flow: Flow) -> bool {
    matches!(flow.destination, Destination::Results(_) | Destination::Subscribers)
}

impl Kernel {
    /// The outcomes that `action` passes on have `hop_count`.
    pub(crate) fn run_with_hop_count<T>(
        &mut self,
        hop_count: u32,
        action: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let previous = std::mem::replace(&mut self.pending_outcomes.current_hop_count, hop_count);
        let output = action(self);
        self.pending_outcomes.current_hop_count = previous;
        output
    }

    pub(super) fn remove_outcome_work(&mut self, key: WorkKey) {
        let work_counts = &mut self.pending_outcomes.work_counts;
        match work_counts.get_mut(&key).expect("work is counted") {
            1 => {
                work_counts.remove(&key);
                self.resume_barrier_queries();
            }
            count => *count -= 1,
        }
    }

    /// An item has joined the queue of `flow`.
    pub(crate) fn add_queued_outcome(&mut self, flow: Flow) {
        if !has_outcomes(flow) {
            return;
        }
        let PendingOutcomes { current_hop_count: hop_count, queued_runs, .. } =
            &mut self.pending_outcomes;
        if let Some(run) = queued_runs.get_mut(&flow).and_then(VecDeque::back_mut)
            && run.key.hop_count == *hop_count
            && self.settlements.is_covered_by(run.key.origin)
        {
            run.item_count += 1;
        } else {
            let key = WorkKey { hop_count: *hop_count, origin: self.settlements.obtain_origin() };
            self.pending_outcomes.push_run(flow, key, 1);
        }
    }

    /// The first item has left the queue of `flow`.
    pub(crate) fn remove_queued_outcome(&mut self, flow: Flow) {
        let queued_runs = &mut self.pending_outcomes.queued_runs;
        let Some(runs) = queued_runs.get_mut(&flow) else { return };
        runs[0].item_count -= 1;
        if let Some(QueuedRun { key, .. }) = runs.pop_front_if(|run| run.item_count == 0) {
            if runs.is_empty() {
                queued_runs.remove(&flow);
            }
            self.remove_outcome_work(key);
        }
    }
}
