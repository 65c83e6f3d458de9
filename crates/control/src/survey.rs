//! What the nodes report for a forced recovery, and the plan that follows from it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatwork_types::{
    NodeId, ShardId,
    cluster_map::ClusterMap,
    recovery::{RecoveryPlan, ShardRecoveryPlan},
};

/// The recovery of a control group without a quorum. No commit can record it, so each node stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlPlan {
    pub lost_nodes: BTreeSet<NodeId>,
    /// The history that the survivor starts. The plan is finished once a map has that number.
    pub history_number: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaLog {
    /// Of the replica's current term.
    pub history_number: u64,
    pub last_term: u64,
    pub last_index: u64,
    pub voters: BTreeSet<NodeId>,
    pub leader: Option<NodeId>,
    pub has_state: bool,
    pub is_incomplete: bool,
    /// The nodes without whose answers a restarted replica does not vote.
    pub awaited_nodes: BTreeSet<NodeId>,
}

impl ReplicaLog {
    pub fn can_be_forced(&self) -> bool {
        self.has_state && self.last_index > 0
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeAnswer {
    /// Changes when the process restarts, or resumes after a pause as long as a lease.
    pub run_id: u64,
    /// The map of this version is on the node's disk, and `replicas` obey it.
    pub map_version: u64,
    /// Present once it is on the node's disk.
    pub control_plan: Option<ControlPlan>,
    pub replicas: BTreeMap<ShardId, ReplicaLog>,
}

/// The answers to one query. A node that is absent was silent.
#[derive(Clone, Debug, Default)]
pub struct Survey(pub BTreeMap<NodeId, NodeAnswer>);

/// Why a recovery cannot start.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    #[error("node={0} is not in the cluster")]
    UnknownNode(NodeId),
    #[error(
        "node={0} is running, so it is not lost; use `vatwork cluster drain` and `remove`, or stop it"
    )]
    RunningNode(NodeId),
    #[error(
        "node={node} does not answer, and {reason}; start or reconnect it, or add it to --lost-nodes"
    )]
    SilentNode { node: NodeId, reason: String },
    #[error(
        "no remaining node has the data of shard={0}; start one of its nodes, or restore a backup \
         into a new cluster"
    )]
    NoSurvivor(ShardId),
}

impl Survey {
    pub fn iter_replicas(&self, shard: ShardId) -> impl Iterator<Item = (NodeId, &ReplicaLog)> {
        self.0.iter().filter_map(move |(&node, answer)| Some((node, answer.replicas.get(&shard)?)))
    }

    /// The replica with rows and the newest log. Every node breaks a tie in the same way.
    pub fn find_survivor(&self, shard: ShardId) -> Option<(NodeId, &ReplicaLog)> {
        let candidates = self.iter_replicas(shard).filter(|(_, log)| log.can_be_forced());
        candidates.max_by_key(|&(node, log)| (log.last_term, log.last_index, node))
    }

    /// A number that no history of `shard` on a remaining node has.
    pub fn get_next_history_number(&self, map: &ClusterMap, shard: ShardId) -> u64 {
        let numbers = self.iter_replicas(shard).map(|(_, log)| log.history_number);
        numbers.fold(map.get_history_number(shard), u64::max) + 1
    }

    /// Whether most voters of the current history have an intact log and can vote. Unlike the
    /// presence of a leader, this does not change during an election, so it can decide a recovery.
    fn has_quorum(&self, map: &ClusterMap, shard: ShardId, lost_nodes: &BTreeSet<NodeId>) -> bool {
        let is_intact = |log: &ReplicaLog| {
            // A sole voter stops waiting for a node once the control group has removed that.
            let is_blocked = (log.voters.len() > 1 || shard == ShardId::CONTROL)
                && !log.awaited_nodes.is_disjoint(lost_nodes);
            !log.is_incomplete
                && !is_blocked
                && !log.voters.is_empty()
                && log.history_number >= map.get_history_number(shard)
        };
        let logs = self.iter_replicas(shard).map(|(_, log)| log);
        logs.max_by_key(|log| (log.last_term, log.last_index)).is_some_and(|newest| {
            let intact_voters = (self.iter_replicas(shard))
                .filter(|&(node, log)| newest.voters.contains(&node) && is_intact(log));
            2 * intact_voters.count() > newest.voters.len()
        })
    }

    /// `map` must be as new as that of any answer. The caller sets the ticket.
    pub fn plan_recovery(
        &self,
        map: &ClusterMap,
        lost_nodes: &BTreeSet<NodeId>,
    ) -> Result<RecoveryPlan, PlanError> {
        let unremoved_nodes = lost_nodes - &map.removed_nodes;
        let replicas = self.0.values().flat_map(|answer| answer.replicas.values());
        let leaders = BTreeSet::from_iter(replicas.filter_map(|log| log.leader));
        for &node in &unremoved_nodes {
            if !map.nodes.contains_key(&node) {
                return Err(PlanError::UnknownNode(node));
            }
            if self.0.contains_key(&node) || leaders.contains(&node) {
                return Err(PlanError::RunningNode(node));
            }
        }
        let absent_nodes = BTreeSet::from_iter(
            map.nodes.keys().copied().filter(|node| !self.0.contains_key(node)),
        );
        let silent_nodes = &absent_nodes - lost_nodes;
        let shards = self.plan_shards(map, &(lost_nodes | &map.removed_nodes), &silent_nodes)?;
        // A second removal cannot tell which lease quorums the nodes of the first one still use.
        let needs_every_node = shards.contains_key(&ShardId::CONTROL)
            || !map.pending_recoveries.is_empty()
            || map.can_renew_leases(&absent_nodes);
        let is_excused = |node: &NodeId| {
            let mut recoveries = map.pending_recoveries.values();
            recoveries.any(|recovery| recovery.excused_nodes.contains(node))
        };
        let needs_start = !unremoved_nodes.is_empty()
            || shards.keys().any(|shard| !map.pending_recoveries.contains_key(shard));
        if let Some(&node) = silent_nodes.iter().find(|node| needs_start || !is_excused(node))
            && needs_every_node
            && !shards.is_empty()
        {
            let reason = "this recovery needs its confirmation".to_owned();
            return Err(PlanError::SilentNode { node, reason });
        }
        Ok(RecoveryPlan {
            has_lost_lease_quorum: map.can_renew_leases(&unremoved_nodes),
            unremoved_nodes,
            shards,
            silent_nodes,
            needs_start,
            ticket: Default::default(),
        })
    }

    fn plan_shards(
        &self,
        map: &ClusterMap,
        lost_nodes: &BTreeSet<NodeId>,
        silent_nodes: &BTreeSet<NodeId>,
    ) -> Result<BTreeMap<ShardId, ShardRecoveryPlan>, PlanError> {
        let mut shards = BTreeMap::new();
        let control_plans = self.0.values().filter_map(|answer| answer.control_plan.as_ref());
        for (&shard, placement) in &map.shards {
            let survivor = self.find_survivor(shard);
            let is_unaffected = self.has_quorum(map, shard, lost_nodes)
                || (placement.is_forming() && shard != ShardId::CONTROL && survivor.is_none());
            let is_pending = map.pending_recoveries.contains_key(&shard)
                || (shard == ShardId::CONTROL
                    && control_plans
                        .clone()
                        .any(|plan| plan.history_number > map.get_history_number(shard)));
            if is_unaffected && !is_pending {
                continue;
            }
            let voters = survivor.into_iter().flat_map(|(_, log)| log.voters.iter().copied());
            if let Some(node) =
                placement.iter_nodes().chain(voters).find(|node| silent_nodes.contains(node))
            {
                let reason = format!("it may have the newest log of shard={shard}");
                return Err(PlanError::SilentNode { node, reason });
            }
            let (survivor, &ReplicaLog { last_term, last_index, .. }) =
                survivor.ok_or(PlanError::NoSurvivor(shard))?;
            shards.insert(shard, ShardRecoveryPlan { survivor, last_term, last_index });
        }
        Ok(shards)
    }
}
