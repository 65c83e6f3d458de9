//! What every node caches about the cluster, so that it can serve while the control group is down.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{NodeId, ReplicaId, ShardId, TokenId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Increases with each change.
    pub version: u64,
    /// The high half of every new `Epoch`. 0 until the cluster is restored from a backup.
    pub generation: u32,
    pub nodes: BTreeMap<NodeId, NodeDescriptor>,
    /// Includes [`ShardId::CONTROL`].
    pub shards: BTreeMap<ShardId, ShardPlacement>,
    pub tokens: BTreeMap<TokenId, TokenRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    /// `host:port` for other nodes.
    pub peer_address: String,
    /// `host:port` for gRPC and HTTP.
    pub client_address: String,
    pub failure_domain: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlacement {
    pub replicas: BTreeMap<NodeId, ReplicaId>,
    pub preferred_leader: NodeId,
    /// A dedicated shard receives only components that name it in their placement.
    pub is_dedicated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRecord {
    pub label: String,
    /// BLAKE3 hash of the token's text.
    pub secret_hash: [u8; 32],
    pub grant: Grant,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Grant {
    Operator,
    /// The root objects of the components with these names.
    Roots(BTreeSet<String>),
}
