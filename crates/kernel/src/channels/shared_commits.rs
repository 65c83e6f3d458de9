//! Lets a due frame wait for a commit that the shard makes anyway. See `journal/design/cost-of-a-trade.md`.
//!
//! A commit costs about nine times as much as a frame. No caller waits for a lazy frame or for the acknowledgement
//! of a terminated component's last messages, nor usually for its proof. A busy shard therefore holds those until its
//! next batch, for at most twice the mean interval of its batches. An idle shard sends them at once.

use std::{collections::BTreeSet, time::Duration};

use vatwork_types::{MonotonicTime, ShardId};

/// A shard whose mean interval is longer holds no frame, which bounds the delay at twice this.
const MAX_MEAN_INTERVAL: Duration = Duration::from_millis(25);
/// A longer interval counts as this, so the mean follows a load that begins within about 25 batches.
const MAX_SAMPLE: Duration = Duration::from_millis(500);
/// The weight of the latest interval in the mean is the inverse of this.
const SMOOTHING_DIVISOR: u32 = 8;

pub struct SharedCommits {
    peers: BTreeSet<ShardId>,
    /// Present if there are `peers`.
    deadline: Option<MonotonicTime>,
    last_batch_time: MonotonicTime,
    mean_interval: Duration,
}

impl Default for SharedCommits {
    fn default() -> Self {
        let (peers, deadline, last_batch_time) = Default::default();
        Self { peers, deadline, last_batch_time, mean_interval: MAX_SAMPLE }
    }
}

impl SharedCommits {
    /// Returns false if `peer` should get its frame at once.
    pub fn hold_frame(&mut self, peer: ShardId, now: MonotonicTime) -> bool {
        let is_busy = self.estimate_interval(now) <= MAX_MEAN_INTERVAL;
        if is_busy {
            self.peers.insert(peer);
            self.deadline.get_or_insert(now + 2 * self.mean_interval.min(MAX_MEAN_INTERVAL));
        }
        is_busy
    }

    /// When a batch is due for the held frames alone.
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.deadline
    }

    pub fn take_peers(&mut self) -> BTreeSet<ShardId> {
        self.deadline = None;
        std::mem::take(&mut self.peers)
    }

    pub fn record_batch(&mut self, now: MonotonicTime) {
        (self.mean_interval, self.last_batch_time) = (self.estimate_interval(now), now);
    }

    /// The mean if a batch were sealed at `now`.
    fn estimate_interval(&self, now: MonotonicTime) -> Duration {
        let sample = now.duration_since(self.last_batch_time).min(MAX_SAMPLE);
        (self.mean_interval * (SMOOTHING_DIVISOR - 1) + sample) / SMOOTHING_DIVISOR
    }
}
