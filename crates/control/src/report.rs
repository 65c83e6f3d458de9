//! What nodes tell the controller.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatwork_types::{NodeId, ShardId, cluster_map::NodeDescriptor, format::FormatVersion};

/// The committed membership of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipReport {
    pub voters: BTreeSet<NodeId>,
    /// The group will never move toward a placement with a lower `target_version`.
    pub target_version: u64,
    /// See [`vatwork_types::cluster_map::ClusterMap::forced_recovery_counts`].
    pub forced_recovery_count: u64,
}

/// The observations of one node that differ from its cluster map.
///
/// A report has no response: the node repeats it until the map agrees. A cluster in a steady state
/// therefore sends none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    pub node: NodeId,
    pub descriptor: NodeDescriptor,
    pub unreachable_peers: BTreeSet<NodeId>,
    /// For each shard that `node` leads and that, according to the map, is forming, is moving, has
    /// no quorum, has had fewer forced recoveries, or was forced and has no replica on `node`.
    pub memberships: BTreeMap<ShardId, MembershipReport>,
    /// The voters of each shard that `node` leads, that has rows, and that the map lacks.
    pub unlisted_shards: BTreeMap<ShardId, BTreeSet<NodeId>>,
    /// The shards whose replica on `node` is fenced. `None` if the map agrees.
    pub fenced_shards: Option<BTreeSet<ShardId>>,
    /// Sustained deliveries per second of shards that `node` leads.
    pub delivery_rates: BTreeMap<ShardId, u32>,
    /// The newest format that the build of `node` supports. `None` if another node reports for it.
    pub newest_version: Option<FormatVersion>,
}

impl NodeReport {
    /// A report that says only that `node` is running at the addresses of `descriptor`.
    pub fn new(node: NodeId, descriptor: NodeDescriptor) -> Self {
        Self {
            node,
            descriptor,
            unreachable_peers: BTreeSet::new(),
            memberships: BTreeMap::new(),
            unlisted_shards: BTreeMap::new(),
            fenced_shards: None,
            delivery_rates: BTreeMap::new(),
            newest_version: None,
        }
    }
}
