//! The part of the cluster map that clients need for routing.

use std::collections::BTreeMap;

use serde::Serialize;
use vatwork_types::{NodeId, ShardId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Topology {
    pub version: u64,
    /// The node that reported this topology.
    pub source_node: NodeId,
    /// The client address of each node.
    pub nodes: BTreeMap<NodeId, String>,
    /// Includes [`ShardId::CONTROL`].
    pub shards: BTreeMap<ShardId, ShardRoute>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ShardRoute {
    pub replicas: Vec<NodeId>,
    /// The leader that `source_node` last heard of, or else the preferred leader.
    pub leader: Option<NodeId>,
    pub is_dedicated: bool,
}

impl Topology {
    /// The shards that hold components and sessions.
    pub fn iter_kernel_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.keys().copied().filter(|shard| *shard != ShardId::CONTROL)
    }
}
