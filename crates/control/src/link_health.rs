//! Detects moves that cannot finish because the shard's leader does not reach a target that is up.

use std::{collections::BTreeMap, time::Duration};

use vatwork_types::{MonotonicTime, NodeId, ShardId};

/// A link counts as failed for this many replacement timeouts after its last report. Nodes that
/// share no shard do not monitor each other, so nothing reports its recovery.
const EXPIRY_TIMEOUT_COUNT: u32 = 15;

struct BlockedMove {
    leader: NodeId,
    target: NodeId,
    first_report_time: MonotonicTime,
}

#[derive(Default)]
pub struct LinkHealth {
    blocked_moves: BTreeMap<ShardId, BlockedMove>,
    /// Has both directions of each failed link.
    expiry_times: BTreeMap<(NodeId, NodeId), MonotonicTime>,
}

impl LinkHealth {
    /// `unreachable_target` is a node that `leader` has yet to make a voter of `shard`.
    pub fn handle_report(
        &mut self,
        now: MonotonicTime,
        replacement_timeout: Duration,
        shard: ShardId,
        leader: NodeId,
        unreachable_target: Option<NodeId>,
    ) {
        let previous = self.blocked_moves.remove(&shard);
        let Some(target) = unreachable_target else { return };
        let first_report_time = previous
            .filter(|previous| (previous.leader, previous.target) == (leader, target))
            .map_or(now, |previous| previous.first_report_time);
        self.blocked_moves.insert(shard, BlockedMove { leader, target, first_report_time });
        if first_report_time + replacement_timeout <= now {
            for link in [(leader, target), (target, leader)] {
                self.expiry_times.insert(link, now + EXPIRY_TIMEOUT_COUNT * replacement_timeout);
            }
        }
    }

    pub fn remove_expired_links(&mut self, now: MonotonicTime) {
        self.expiry_times.retain(|_, expiry_time| *expiry_time > now);
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.expiry_times.values().min().copied()
    }

    pub fn has_failed_link(&self, node: NodeId, peers: impl IntoIterator<Item = NodeId>) -> bool {
        !self.expiry_times.is_empty()
            && peers.into_iter().any(|peer| self.expiry_times.contains_key(&(node, peer)))
    }

    /// The target of the move of `shard`, if the link from its leader has failed.
    pub fn find_blocked_target(&self, shard: ShardId) -> Option<NodeId> {
        let &BlockedMove { leader, target, .. } = self.blocked_moves.get(&shard)?;
        self.has_failed_link(target, [leader]).then_some(target)
    }
}
