//! Delays the rejections of a call that is retried again and again.

use std::time::Duration;

use rustc_hash::FxHashMap;
use vatwork_types::{ComponentId, MonotonicTime};

use crate::{
    Kernel,
    flow_control::pruning::Pruner,
    identity::{HolderId, RetryChain},
};

/// A call and this many retries of it are rejected without delay.
const UNDELAYED_RETRY_COUNT: u8 = 1;
const INITIAL_BACKOFF: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Backoff {
    /// When the last delayed rejection of each caller and callee is due.
    ends: FxHashMap<(HolderId, Option<ComponentId>), MonotonicTime>,
    pruner: Pruner,
}

impl Kernel {
    /// Returns how long the rejection that ends `retry` is withheld.
    ///
    /// Delays of one caller and callee add up. Otherwise a caller that answers each rejection with
    /// two calls would double its traffic after every delay.
    pub(crate) fn reserve_backoff(
        &mut self,
        caller: HolderId,
        callee: Option<ComponentId>,
        retry: RetryChain,
    ) -> Option<Duration> {
        let exponent = retry.length.checked_sub(UNDELAYED_RETRY_COUNT + 2)?;
        let delay =
            (INITIAL_BACKOFF * (1 << exponent.min(30))).min(self.config.max_rejection_backoff);
        if delay.is_zero() {
            return None;
        }
        self.statistics.delayed_rejection_count += 1;
        let (state, now) = (&mut self.backoff, self.now.monotonic);
        state.pruner.prune_map(&mut state.ends, |end| *end <= now);
        let end = state.ends.entry((caller, callee)).or_default();
        *end = now.max(*end) + delay;
        Some(end.duration_since(now))
    }
}
