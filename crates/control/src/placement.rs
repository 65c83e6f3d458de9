//! The load that a placement puts on each node, and the choice of nodes that follows from it.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_types::{
    NodeId, ShardId,
    cluster_map::{ClusterMap, ShardPlacement},
};

/// Sustained deliveries per second. An absent shard is idle.
pub type DeliveryRates = BTreeMap<ShardId, u32>;

/// The weight of an idle shard, in deliveries per second.
const BASE_WEIGHT: u64 = 5_000;
/// A dedicated shard reserves capacity for bursts, such as an upgrade, that no measured rate shows.
/// In a large cluster, this leaves no other shard on its nodes.
const DEDICATED_BASE_WEIGHT: u64 = 5 * BASE_WEIGHT;
/// A replica applies write sets but runs no guest code, so only this fraction of a rate counts.
const REPLICA_RATE_DIVISOR: u64 = 4;

/// What one shard, or all the shards of a node, cost.
#[derive(Clone, Copy, Default)]
pub struct Weight {
    pub leader: u64,
    pub replica: u64,
    /// What running the deliveries adds to the cost of the leader's replica.
    pub execution: u64,
}

impl Weight {
    /// What replica moves balance, so that followers leave the node that leads a busy shard.
    pub fn get_total(self) -> u64 {
        self.replica + self.execution
    }
}

pub fn get_shard_weight(
    shard: ShardId,
    placement: &ShardPlacement,
    rates: &DeliveryRates,
) -> Weight {
    if shard == ShardId::CONTROL {
        return Weight::default();
    }
    let rate = rates.get(&shard).copied().map_or(0, u64::from);
    let base_weight = if placement.is_dedicated { DEDICATED_BASE_WEIGHT } else { BASE_WEIGHT };
    let applied_rate = rate / REPLICA_RATE_DIVISOR;
    Weight {
        leader: base_weight + rate,
        replica: base_weight + applied_rate,
        execution: rate - applied_rate,
    }
}

#[derive(Default)]
pub struct NodeLoad {
    pub weight: Weight,
    pub incoming_move_count: usize,
    /// Neither down nor draining.
    pub is_eligible: bool,
    /// In a failure domain other than the primary one, which has an eligible node.
    pub is_secondary: bool,
    /// Without the control group.
    pub led_shard_count: usize,
    pub has_dedicated_replica: bool,
    domain_index: usize,
    dedicated_leader_count: usize,
    peers: BTreeSet<NodeId>,
}

/// Orders the failure domains for one replica. No move except a repair raises it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DomainCost {
    /// The group's other members in the same domain.
    conflict_count: usize,
    is_secondary: bool,
}

pub struct ClusterLoad {
    pub nodes: BTreeMap<NodeId, NodeLoad>,
    /// The eligible nodes of each failure domain, by its index.
    eligible_nodes: BTreeMap<usize, Vec<NodeId>>,
}

impl ClusterLoad {
    pub fn from_map(map: &ClusterMap, rates: &DeliveryRates) -> Self {
        let mut domain_indexes = BTreeMap::new();
        let mut eligible_nodes = BTreeMap::<_, Vec<_>>::new();
        let mut nodes = BTreeMap::new();
        for (index, (node, descriptor)) in map.nodes.iter().enumerate() {
            let domain_index = *domain_indexes.entry(&descriptor.failure_domain).or_insert(index);
            let is_eligible = !map.down_nodes.contains(node) && !map.draining_nodes.contains(node);
            if is_eligible {
                eligible_nodes.entry(domain_index).or_default().push(*node);
            }
            nodes.insert(*node, NodeLoad { is_eligible, domain_index, ..NodeLoad::default() });
        }
        if eligible_nodes.values().any(|nodes| map.is_in_primary_domain(nodes[0])) {
            for (&node, load) in &mut nodes {
                load.is_secondary = !map.is_in_primary_domain(node);
            }
        }
        let mut load = Self { nodes, eligible_nodes };
        for (&shard, placement) in &map.shards {
            load.add_placement(placement, get_shard_weight(shard, placement, rates));
        }
        load
    }

    pub fn add_placement(&mut self, placement: &ShardPlacement, weight: Weight) {
        for node in &placement.replicas {
            let load = self.nodes.get_mut(node).expect("a node that holds a replica is in the map");
            load.weight.replica += weight.replica;
            load.has_dedicated_replica |= placement.is_dedicated;
            load.peers.extend(&placement.replicas);
            if placement.is_moving() && !placement.previous_replicas.contains(node) {
                load.incoming_move_count += 1;
            }
            if *node == placement.preferred_leader {
                load.weight.leader += weight.leader;
                load.led_shard_count += usize::from(weight.leader > 0);
                load.weight.execution += weight.execution;
                load.dedicated_leader_count += usize::from(placement.is_dedicated);
            }
        }
    }

    /// The cost of a replica on `node` beside the other `members`.
    pub fn get_domain_cost(&self, node: NodeId, members: &BTreeSet<NodeId>) -> DomainCost {
        let NodeLoad { domain_index, is_secondary, .. } = self.nodes[&node];
        let others = members.iter().filter(|&&member| member != node);
        let conflict_count =
            others.filter(|member| self.nodes[member].domain_index == domain_index).count();
        DomainCost { conflict_count, is_secondary }
    }

    /// Whether no move of one of `members` to another failure domain lowers its cost. Five members
    /// in three domains are then 2 + 2 + 1, with two in the primary domain.
    pub fn is_spread(&self, members: &BTreeSet<NodeId>) -> bool {
        let max_cost = members.iter().map(|&node| self.get_domain_cost(node, members)).max();
        let mut spare_nodes = (self.eligible_nodes.values())
            .filter_map(|nodes| nodes.iter().find(|node| !members.contains(node)));
        max_cost == Some(DomainCost::default())
            || spare_nodes.all(|&node| Some(self.get_domain_cost(node, members)) >= max_cost)
    }

    /// Chooses a node to add to `members`: by `is_blocked`, then by failure domain, then by load,
    /// then by the fewest new peer connections.
    pub fn choose_replica(
        &self,
        members: &BTreeSet<NodeId>,
        is_blocked: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        self.nodes
            .iter()
            .filter(|(node, load)| load.is_eligible && !members.contains(node))
            .min_by_key(|(node, load)| {
                (
                    is_blocked(**node),
                    self.get_domain_cost(**node, members),
                    load.weight.get_total() / BASE_WEIGHT,
                    members.difference(&load.peers).count(),
                    load.weight.get_total(),
                )
            })
            .map(|(&node, _)| node)
    }

    /// Chooses the eligible candidate with the least leader load, in the primary domain if possible.
    pub fn choose_leader<'a>(
        &self,
        candidates: impl IntoIterator<Item = &'a NodeId>,
    ) -> Option<NodeId> {
        let eligible_nodes =
            candidates.into_iter().copied().filter(|node| self.nodes[node].is_eligible);
        eligible_nodes.min_by_key(|node| {
            let load = &self.nodes[node];
            // Ties go to the highest ID, because the control group starts on the lowest.
            (
                load.is_secondary,
                load.dedicated_leader_count,
                load.weight.leader,
                load.weight.replica,
                std::cmp::Reverse(*node),
            )
        })
    }

    /// Places a new shard that `leader` leads, on up to `replica_count` nodes.
    pub fn place_shard(&self, leader: NodeId, replica_count: u32) -> ShardPlacement {
        let mut replicas = BTreeSet::from([leader]);
        for _ in 1..replica_count {
            replicas.extend(self.choose_replica(&replicas, |_| false));
        }
        ShardPlacement::new(replicas, leader)
    }
}
