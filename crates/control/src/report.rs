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
    /// See [`vatwork_types::cluster_map::ClusterMap::history_numbers`].
    pub history_number: u64,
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
    /// For each shard that `node` leads and that, according to the map, is forming, is moving or
    /// has no quorum.
    pub memberships: BTreeMap<ShardId, MembershipReport>,
    /// Sustained deliveries per second of shards that `node` leads.
    pub delivery_rates: BTreeMap<ShardId, u32>,
    /// The newest format that the build of `node` supports. `None` if another node reports for it.
    pub newest_version: Option<FormatVersion>,
    /// That of its verified staged binary, if it is later. The map never records it.
    pub staged_version: Option<FormatVersion>,
    /// The version of the map on the disk of `node`. 0 if another node reports for it.
    pub durable_map_version: u64,
    /// The shards whose replica on `node` waits for the disk space for a snapshot.
    pub shards_without_space: BTreeSet<ShardId>,
}

impl NodeReport {
    /// A report that says only that `node` is running at the addresses of `descriptor`.
    pub fn new(node: NodeId, descriptor: NodeDescriptor) -> Self {
        Self {
            node,
            descriptor,
            unreachable_peers: BTreeSet::new(),
            memberships: BTreeMap::new(),
            delivery_rates: BTreeMap::new(),
            newest_version: None,
            staged_version: None,
            durable_map_version: 0,
            shards_without_space: BTreeSet::new(),
        }
    }
}
