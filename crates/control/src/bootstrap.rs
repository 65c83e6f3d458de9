//! The initial cluster map, which every founding node computes from the same configuration.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatwork_types::{
    ClientId, NodeId, ShardId, TokenId,
    cluster_map::{ClusterMap, Grant, NodeDescriptor, ShardPlacement, TokenRecord},
};

use crate::{
    MAX_SHARD_COUNT,
    placement::{ClusterLoad, DeliveryRates, get_shard_weight},
};

/// The version of the computed map. Every map that the control group commits has a higher one.
pub const INITIAL_MAP_VERSION: u64 = 1;
pub const DEFAULT_REPLICA_COUNT: u32 = 3;
pub const MAX_REPLICA_COUNT: u32 = 5;

/// Identical on every founding node, for the life of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootstrapConfig {
    pub nodes: BTreeMap<NodeId, NodeDescriptor>,
    /// Kernel shards, numbered from 1.
    pub shard_count: u32,
    /// Normally 3 or 5. With fewer founders, the groups grow as nodes join.
    pub replica_count: u32,
    pub tokens: BTreeMap<TokenId, TokenRecord>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BootstrapError {
    #[error("the cluster has no founding node")]
    NoNodes,
    #[error("shard_count={0} is not between 1 and {MAX_SHARD_COUNT}")]
    InvalidShardCount(u32),
    #[error("replica_count={0} is not between 1 and {MAX_REPLICA_COUNT}")]
    InvalidReplicaCount(u32),
    #[error("the cluster has no operator token")]
    NoOperatorToken,
}

/// A small cluster gets two shards per node, so that it can grow by moving shards. A large one
/// gets one per node, which gives the largest batches.
pub fn get_default_shard_count(node_count: u32) -> u32 {
    if node_count <= 8 { 2 * node_count } else { node_count.min(MAX_SHARD_COUNT) }
}

impl BootstrapConfig {
    pub fn validate(&self) -> Result<(), BootstrapError> {
        if self.nodes.is_empty() {
            Err(BootstrapError::NoNodes)
        } else if !(1..=MAX_SHARD_COUNT).contains(&self.shard_count) {
            Err(BootstrapError::InvalidShardCount(self.shard_count))
        } else if !(1..=MAX_REPLICA_COUNT).contains(&self.replica_count) {
            Err(BootstrapError::InvalidReplicaCount(self.replica_count))
        } else if !self.tokens.values().any(|record| record.grant == Grant::Operator) {
            Err(BootstrapError::NoOperatorToken)
        } else {
            Ok(())
        }
    }

    /// Whether `shard` is in the initial map, as opposed to added later.
    pub fn is_initial_shard(&self, shard: ShardId) -> bool {
        shard.0 <= self.shard_count
    }

    /// Sets the client of the initial tokens, which a `map` of format version 1 lacks.
    pub fn assign_first_operator(&self, map: &mut ClusterMap) {
        let tokens = self.tokens.keys().filter(|token| map.tokens.contains_key(token));
        map.token_clients.extend(tokens.map(|&token| (token, ClientId::FIRST_OPERATOR)));
    }

    /// Requires a valid configuration.
    pub fn create_initial_map(&self) -> ClusterMap {
        let mut map = ClusterMap {
            version: INITIAL_MAP_VERSION,
            replica_count: self.replica_count,
            nodes: self.nodes.clone(),
            tokens: self.tokens.clone(),
            ..ClusterMap::default()
        };
        self.assign_first_operator(&mut map);
        let rates = DeliveryRates::new();
        let mut load = ClusterLoad::from_map(&map, &rates);
        let copysets = self.create_copysets();
        for shard in (0..=self.shard_count).map(ShardId) {
            let mut placement =
                copysets[shard.0.saturating_sub(1) as usize % copysets.len()].clone();
            if !load.is_spread(&placement.replicas) {
                placement = load.place_shard(placement.preferred_leader, self.replica_count);
            }
            load.add_placement(&placement, get_shard_weight(shard, &placement, &rates));
            map.shards.insert(shard, placement);
        }
        map
    }

    /// Returns one placement led by each node.
    ///
    /// The nodes are split into partitions of `replica_count`; the last one also takes the
    /// remainder. A copyset is a window on its partition's ring, so most nodes replicate with only
    /// `replica_count - 1` peers. Consecutive results are in different partitions.
    fn create_copysets(&self) -> Vec<ShardPlacement> {
        let nodes = self.interleave_failure_domains();
        let copyset_size = nodes.len().min(self.replica_count as usize);
        let last_start = (nodes.len() / copyset_size - 1) * copyset_size;
        let partitions = nodes[..last_start].chunks(copyset_size).chain([&nodes[last_start..]]);
        let mut copysets = Vec::new();
        for partition in partitions {
            for (index, &leader) in partition.iter().enumerate() {
                let replicas = partition.iter().cycle().skip(index).take(copyset_size);
                copysets.push((index, ShardPlacement::new(replicas.copied().collect(), leader)));
            }
        }
        copysets.sort_by_key(|&(index, _)| index);
        copysets.into_iter().map(|(_, placement)| placement).collect()
    }

    /// Orders the nodes round-robin by failure domain.
    fn interleave_failure_domains(&self) -> Vec<NodeId> {
        let mut domains = BTreeMap::new();
        let mut ranked_nodes = Vec::new();
        for (&node, descriptor) in &self.nodes {
            let (rank, first_node) = domains.entry(&descriptor.failure_domain).or_insert((0, node));
            ranked_nodes.push((*rank, *first_node, node));
            *rank += 1;
        }
        ranked_nodes.sort_unstable();
        ranked_nodes.into_iter().map(|(_, _, node)| node).collect()
    }
}
