//! Remembers which nodes have refused a shard's snapshot for lack of disk space.

use std::{collections::BTreeMap, time::Duration};

use vatwork_types::{MonotonicTime, NodeId, ShardId};

/// A node repeats its report several times a second while its replica waits.
const WAIT_TIMEOUT: Duration = Duration::from_secs(3);
/// A node reports nothing once its replica has moved on, so the planner tries it again after this long.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct SpaceShortages {
    report_times: BTreeMap<(ShardId, NodeId), MonotonicTime>,
    /// The time of the current planning step.
    now: MonotonicTime,
}

impl SpaceShortages {
    pub fn handle_report(&mut self, now: MonotonicTime, shard: ShardId, node: NodeId) {
        self.report_times.insert((shard, node), now);
    }

    pub fn remove_expired_reports(&mut self, now: MonotonicTime) {
        self.now = now;
        self.report_times.retain(|_, report_time| now < *report_time + EXPIRY_TIMEOUT);
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        Some(*self.report_times.values().min()? + EXPIRY_TIMEOUT)
    }

    /// Whether `node` has refused `shard` within [`EXPIRY_TIMEOUT`].
    pub fn lacks_space(&self, shard: ShardId, node: NodeId) -> bool {
        self.report_times.contains_key(&(shard, node))
    }

    /// Whether the replica of `shard` on `node` is still waiting for space.
    pub fn is_waiting(&self, shard: ShardId, node: NodeId) -> bool {
        self.report_times.get(&(shard, node)).is_some_and(|&time| self.now < time + WAIT_TIMEOUT)
    }
}
