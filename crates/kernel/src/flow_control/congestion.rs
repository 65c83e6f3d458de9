//! Carries the overload of an inner component back to the clients that cause it.
//!
//! A message that joins a long queue gives its sender a mark. A marked component passes the mark on
//! to the next component that sends to it, or spends it on refusing a few client calls. So refusals
//! are proportional to the traffic toward the bottleneck, a cycle cannot multiply them, and no
//! delivery is slowed. Marks are volatile. See `journal/backpressure.md`.

use std::time::Duration;

use rustc_hash::FxHashMap;
use vatwork_types::MonotonicTime;

use crate::{
    Kernel,
    flow_control::pruning::Pruner,
    identity::{HolderId, Message},
    storage::rows::Lane,
};

/// Above 1, because a refused call is sent again, and an admitted one can cause a single mark.
const REFUSALS_PER_MARK: u32 = 4;
/// A session gets its marks without the lag of further hops, so more refusals cost no throughput.
/// Weighting them too would leave the target idle.
const REFUSALS_PER_SESSION_MARK: u32 = 16;
/// A mark counts as up to this many. A popular component of a busy shard is offered far more than
/// its share of the turns, so a fixed number of refusals would not keep its queue short.
const MAX_MARK_WEIGHT: u8 = 32;
/// A holder's marks expire together, this long after the latest.
const MARK_LIFETIME: Duration = Duration::from_millis(100);
/// A shard with fewer queued events is not congested, however they are distributed.
const MIN_CONGESTED_QUEUE_LENGTH: u64 = 1024;

#[derive(Default)]
pub struct CongestionMarks {
    /// The remaining refusals of each marked holder, their expiry, and its latest mark's weight.
    refusals: FxHashMap<HolderId, (u32, MonotonicTime, u8)>,
    pruner: Pruner,
}

impl CongestionMarks {
    fn add_mark(&mut self, holder: HolderId, weight: u8, now: MonotonicTime) {
        self.pruner.prune_map(&mut self.refusals, |(_, expiry, _)| *expiry <= now);
        let (count, expiry, last_weight) = self.refusals.entry(holder).or_default();
        let added_count = if holder.is_session {
            REFUSALS_PER_SESSION_MARK
        } else {
            REFUSALS_PER_MARK * u32::from(weight)
        };
        *last_weight = weight;
        *count = added_count.saturating_add(if *expiry > now { *count } else { 0 });
        *expiry = now + MARK_LIFETIME;
    }

    /// Returns whether a client's call to or from `holder` is to be refused.
    pub fn take_refusal(&mut self, holder: HolderId, now: MonotonicTime) -> bool {
        self.take_refusals(holder, 1, now)
    }

    /// Returns the weight of the mark that `holder` passes on, or 0.
    fn take_mark(&mut self, holder: HolderId, now: MonotonicTime) -> u8 {
        let Some(&(_, _, weight)) = self.refusals.get(&holder) else { return 0 };
        let count = REFUSALS_PER_MARK * u32::from(weight);
        if self.take_refusals(holder, count, now) { weight } else { 0 }
    }

    fn take_refusals(&mut self, holder: HolderId, count: u32, now: MonotonicTime) -> bool {
        let Some((remaining_count, expiry, _)) = self.refusals.get_mut(&holder) else {
            return false;
        };
        let is_available = *remaining_count >= count && *expiry > now;
        match is_available {
            true => *remaining_count -= count,
            false => self.remove_holder(holder),
        }
        is_available
    }

    pub fn remove_holder(&mut self, holder: HolderId) {
        self.refusals.remove(&holder);
    }
}

impl Kernel {
    /// `message` has joined `lane` at `index`. Retries are exempt, because they are paced.
    pub(crate) fn signal_congestion(
        &mut self,
        component: HolderId,
        lane: Lane,
        index: u64,
        message: &Message,
    ) {
        let (sender, now) = (message.sender, self.now.monotonic);
        let is_local = sender.shard == self.shard;
        if message.retry.length > 0 {
            return;
        }
        // An upgrade waits for its module, however idle the shard is.
        if lane != Lane::Admin {
            self.start_sample(component, lane, index);
        }
        if is_local && sender.holder.is_session {
            return;
        }
        let weight = match self.measure_lane_overload(component, lane) {
            0 if self.is_congested(component) => 1,
            0 => self.congestion_marks.take_mark(component, now),
            delay_ratio => delay_ratio.saturating_mul(delay_ratio).min(MAX_MARK_WEIGHT),
        };
        if weight > 0 && is_local {
            self.add_congestion_mark(sender.holder, weight);
        } else if weight > 0 {
            self.channels
                .get_signals_mut(sender.shard)
                .marked_senders
                .push((sender.holder, weight));
        }
    }

    fn is_congested(&self, component: HolderId) -> bool {
        self.scheduler.get_total_queue_length() >= MIN_CONGESTED_QUEUE_LENGTH
            && self.scheduler.estimate_turn_count(component) > self.config.congestion_turn_count
    }

    pub(crate) fn add_congestion_mark(&mut self, holder: HolderId, weight: u8) {
        if self.store.get_live_incarnation(holder).is_some() {
            self.congestion_marks.add_mark(holder, weight, self.now.monotonic);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_expired_marks_of_idle_components_are_freed() {
        let mut marks = CongestionMarks::default();
        let get_holder = |counter| HolderId { counter, ..HolderId::KERNEL };
        for counter in 0..10_000 {
            let now = MonotonicTime::default() + Duration::from_millis(counter);
            marks.add_mark(get_holder(counter), MAX_MARK_WEIGHT, now);
            assert!(marks.take_refusal(get_holder(counter.saturating_sub(99)), now));
        }
        assert!(marks.refusals.len() < 2000);
    }
}
