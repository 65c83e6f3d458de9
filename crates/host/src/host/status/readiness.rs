//! Whether this node does its part, so that a rolling restart can proceed.
//!
//! A load balancer may drop each node that is not ready, so a stall makes only the node that causes
//! it unready, and never all those that send to a stopped shard.

use vatwork_types::{
    ShardId,
    backup::UNFINISHED_RESTORE_MESSAGE,
    cluster_map::ADMISSION_WAIT_MESSAGE,
    progress::WorkQueue,
    status::{ReplicaRole, ReplicaSummary},
};

use crate::{
    Host,
    host::founding::PERMIT_WAIT_MESSAGE,
    worker::{NO_LEASE_MESSAGE, WorkerSummary},
};

impl Host {
    /// Whether the node is in the map, and every replica placed on it is a voter that has caught up
    /// and knows a leader, with its modules compiled and its work advancing. A learner that waits for
    /// disk space does not count.
    pub fn is_ready(&self) -> bool {
        self.list_unready_reasons(&self.workers.get_summary()).is_empty()
    }

    pub(super) fn list_unready_reasons(&self, summary: &WorkerSummary) -> Vec<String> {
        let (node, map) = (self.config.node, self.map_cache.get_map());
        let is_member = self.map_cache.has_stored_map() && map.nodes.contains_key(&node);
        // An upgrade makes all nodes compile at once, and must not make them all unready.
        let is_starting = !self.has_been_ready;
        let conditions = [
            (self.shutdown.is_some(), "the node is shutting down"),
            (self.is_waiting_for_permit(), PERMIT_WAIT_MESSAGE),
            (self.is_waiting_for_admission(), ADMISSION_WAIT_MESSAGE),
            (!is_member, "the node is not a member of the cluster"),
            (is_member && !self.lease.is_held(), &format!("the node {NO_LEASE_MESSAGE}")),
            (is_starting && summary.is_compiling, "the node is compiling modules"),
            (is_starting && summary.is_catching_up, "the node is applying its backlog"),
            (self.workers.has_stalled_thread(), "a worker thread is blocked"),
        ];
        let conditions = conditions.into_iter().filter(|&(is_true, _)| is_true);
        let mut reasons = Vec::from_iter(conditions.map(|(_, reason)| reason.to_owned()));
        for (&shard, placement) in &map.shards {
            if placement.replicas.contains(&node) {
                let replica = summary.replicas.iter().find(|replica| replica.shard == shard);
                // After the loss of a node, every other one can have such a learner.
                let is_waiting_learner = summary.shards_without_space.contains(&shard)
                    && replica.is_some_and(|replica| replica.role == ReplicaRole::Learner);
                let reason = self.describe_unready_replica(replica).filter(|_| !is_waiting_learner);
                reasons.extend(reason.map(|reason| format!("shard={shard}: {reason}")));
            }
        }
        reasons
    }

    fn describe_unready_replica(&self, replica: Option<&ReplicaSummary>) -> Option<String> {
        let Some(replica) = replica else { return Some("the node has no replica yet".to_owned()) };
        // The command that finishes a restore must still reach the nodes.
        if replica.waiting_for.as_ref().is_some_and(|reason| reason != UNFINISHED_RESTORE_MESSAGE) {
            replica.waiting_for.clone()
        } else if replica.leader.is_none() {
            Some("the replica knows no leader".to_owned())
        } else if !matches!(replica.role, ReplicaRole::Leader | ReplicaRole::Follower) {
            Some("the replica is not a voter yet".to_owned())
        } else {
            let mut stalls = replica.stalls.iter();
            let stall = stalls.find(|stall| {
                stall.queue.stops_shard()
                    || stall.queue == WorkQueue::LogWrites
                    || stall
                        .queue
                        .get_destination()
                        .is_some_and(|shard| self.is_partitioned_from(shard))
            });
            stall.map(ToString::to_string)
        }
    }

    /// Whether this node has no route to `shard`, not even through a relay, and cannot reach one of
    /// its replicas that the control group reaches.
    fn is_partitioned_from(&self, shard: ShardId) -> bool {
        let map = self.map_cache.get_map();
        // Without a control leader, `down_nodes` can lack nodes that have failed.
        !self.routes.is_resolving(ShardId::CONTROL)
            && self.routes.is_resolving(shard)
            && map.shards.get(&shard).is_some_and(|placement| {
                placement.replicas.difference(&map.down_nodes).any(|&node| self.peers.is_down(node))
            })
    }
}
