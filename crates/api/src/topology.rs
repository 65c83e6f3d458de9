//! The part of the cluster map that clients need for routing.

use std::collections::BTreeMap;

use serde::Serialize;
use vatwork_types::{NodeId, ShardId, request::RequestError};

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
    /// The shard has yet to elect its first leader, and may be abandoned.
    pub is_forming: bool,
}

impl Topology {
    /// Returns a random kernel shard that is not dedicated and, if possible, not forming.
    pub fn choose_shard(&self) -> Result<ShardId, RequestError> {
        let shards = self.iter_kernel_shards().filter(|shard| !self.shards[shard].is_dedicated);
        let shard =
            shards.min_by_key(|shard| (self.shards[shard].is_forming, rand::random::<u32>()));
        shard.ok_or_else(|| RequestError::NotFound { message: "every shard is dedicated".into() })
    }

    /// The shards that hold components and sessions.
    pub fn iter_kernel_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.keys().copied().filter(|shard| *shard != ShardId::CONTROL)
    }
}
