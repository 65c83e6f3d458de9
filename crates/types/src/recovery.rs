//! Leases, and the plan of a forced recovery. `docs/replication.md` has the protocol.
//!
//! Invariant: once a recovery is complete, only the history that it chose acknowledges a request that
//! is submitted from then on, and no such write is lost without another recovery.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{NodeId, ShardId, cluster_map::ClusterMap};

/// How long a node may run kernels after a quorum has confirmed that its cluster map is current.
pub const LEASE_DURATION: Duration = Duration::from_secs(24);
/// Outlasts every lease that was granted before the wait, even on a clock that is 19% slower.
pub const LEASE_WAIT_DURATION: Duration = Duration::from_secs(30);
/// A larger cluster's nodes would each need a connection to most others.
const MAX_SAMPLED_NODE_COUNT: usize = 15;

/// The sets of nodes of which any one majority grants a lease.
#[derive(Default)]
pub struct LeaseQuorums {
    /// The control group's target, and its members before a move in progress.
    control_groups: [BTreeSet<NodeId>; 2],
    /// All nodes, or an even sample of each failure domain. They outlast a control group's outage.
    sampled_nodes: BTreeSet<NodeId>,
}

impl LeaseQuorums {
    pub fn from_map(map: &ClusterMap) -> Self {
        let mut nodes = Vec::from_iter(map.nodes.keys().copied());
        nodes.sort_by_key(|node| &map.nodes[node].failure_domain);
        let indexes =
            (0..MAX_SAMPLED_NODE_COUNT).map(|index| index * nodes.len() / MAX_SAMPLED_NODE_COUNT);
        let placement = map.shards.get(&ShardId::CONTROL).cloned();
        Self {
            control_groups: placement
                .map(|placement| [placement.replicas, placement.previous_replicas])
                .unwrap_or_default(),
            sampled_nodes: indexes.filter_map(|index| nodes.get(index).copied()).collect(),
        }
    }

    pub fn contains_quorum(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.iter_groups().any(|members| contains_majority(members, nodes))
    }

    /// Each set of which a majority grants a lease.
    pub fn iter_groups(&self) -> impl Iterator<Item = &BTreeSet<NodeId>> {
        let groups = self.control_groups.iter().chain([&self.sampled_nodes]);
        groups.filter(|members| !members.is_empty())
    }

    pub fn iter_control_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.control_groups.iter().flatten().copied()
    }

    pub fn iter_sampled_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.sampled_nodes.iter().copied()
    }
}

fn contains_majority(members: &BTreeSet<NodeId>, nodes: &BTreeSet<NodeId>) -> bool {
    2 * members.intersection(nodes).count() > members.len()
}

/// A group of the [`LeaseQuorums`] of earlier maps. Nodes that have no later map renew their leases by it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerLeaseGroup {
    pub members: BTreeSet<NodeId>,
    /// The last map version that had this group.
    pub last_version: u64,
}

impl ClusterMap {
    /// Whether `nodes` could keep their leases without any other node of this map, whichever earlier
    /// map they have. A removed node counts with them, because it may not know of its removal.
    pub fn can_renew_leases(&self, nodes: &BTreeSet<NodeId>) -> bool {
        let (quorums, grantors) = (LeaseQuorums::from_map(self), nodes | &self.removed_nodes);
        let former_groups = self.former_lease_groups.iter().map(|group| &group.members);
        let mut groups = quorums.iter_groups().chain(former_groups);
        !nodes.is_empty() && groups.any(|members| contains_majority(members, &grantors))
    }
}

/// A shard whose history the control group is about to choose, or whose survivor does not lead yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingRecovery {
    /// The map version that last changed this value. A node with an older map cannot report on it.
    pub version: u64,
    /// Nodes that need not confirm, because they hold no replica and complete no lease quorum.
    pub excused_nodes: BTreeSet<NodeId>,
    /// The node that may force its replica, and its run ID. Until then, every replica is frozen.
    pub survivor: Option<(NodeId, u64)>,
}

/// What `StartRecovery` would do now, and what an earlier one has yet to finish.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPlan {
    /// The lost nodes that are still members.
    pub unremoved_nodes: BTreeSet<NodeId>,
    /// The groups without a majority of intact voters, and those whose recovery is unfinished.
    pub shards: BTreeMap<ShardId, ShardRecoveryPlan>,
    /// Nodes that are not declared lost, and that did not answer.
    pub silent_nodes: BTreeSet<NodeId>,
    /// Whether the lost nodes could grant each other leases, and so serve as a separate cluster.
    pub has_lost_lease_quorum: bool,
    /// False if the cluster finishes this plan without another `StartRecovery`.
    pub needs_start: bool,
    pub ticket: RecoveryTicket,
}

impl RecoveryPlan {
    pub fn is_complete(&self) -> bool {
        self.unremoved_nodes.is_empty() && self.shards.is_empty()
    }

    /// Such a recovery needs a node's private key, and revokes every token.
    pub fn has_lost_control_quorum(&self) -> bool {
        self.shards.contains_key(&ShardId::CONTROL)
    }
}

/// The newest remaining log of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRecoveryPlan {
    pub survivor: NodeId,
    pub last_term: u64,
    pub last_index: u64,
}

/// Limits a `StartRecovery` to the process that made the preview, to a short time after it, and to the
/// groups that it showed. The answers of one survey are not simultaneous, so two must agree.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryTicket {
    pub node: NodeId,
    pub boot_id: u64,
    pub expiry_uptime_ms: u64,
    pub shards: BTreeSet<ShardId>,
}

/// The control commit that begins a recovery.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRemoval {
    pub lost_nodes: BTreeSet<NodeId>,
    pub excused_nodes: BTreeSet<NodeId>,
    /// The shards to freeze, each with the history number that the plan was made for.
    pub shards: BTreeMap<ShardId, u64>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster_map::{NodeDescriptor, ShardPlacement};

    #[test]
    fn lease_outlasts_the_loss_of_the_control_group_or_of_one_failure_domain() {
        let mut map = ClusterMap::default();
        for index in 1..=80 {
            let (peer_address, client_address) = Default::default();
            let failure_domain = format!("zone-{}", index % 3);
            let descriptor = NodeDescriptor { peer_address, client_address, failure_domain };
            map.nodes.insert(NodeId(index), descriptor);
        }
        let control_nodes = BTreeSet::from([3, 6, 9].map(NodeId));
        map.shards.insert(ShardId::CONTROL, ShardPlacement::new(control_nodes, NodeId(3)));
        let quorums = LeaseQuorums::from_map(&map);
        for zone in 0..3 {
            let (lost_nodes, remaining_nodes) =
                map.nodes.keys().partition(|node| node.0 % 3 == zone);
            assert!(quorums.contains_quorum(&remaining_nodes), "zone={zone}");
            assert_eq!(quorums.contains_quorum(&lost_nodes), zone == 0, "zone={zone}");
        }
    }
}
