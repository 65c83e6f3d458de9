//! The topology.

use vatwork_types::{NodeId, ShardId};

use crate::{ShardRoute, Topology, proto};

impl From<Topology> for proto::Topology {
    fn from(topology: Topology) -> Self {
        let shards = topology.shards.into_iter().map(|(shard, route)| {
            let replicas = route.replicas.iter().map(|node| node.0).collect();
            let leader = route.leader.map(|node| node.0);
            (
                shard.0,
                proto::ShardRoute {
                    replicas,
                    leader,
                    is_dedicated: route.is_dedicated,
                    is_forming: route.is_forming,
                },
            )
        });
        Self {
            version: topology.version,
            source_node: topology.source_node.0,
            nodes: topology.nodes.into_iter().map(|(node, address)| (node.0, address)).collect(),
            shards: shards.collect(),
        }
    }
}

impl From<proto::Topology> for Topology {
    fn from(topology: proto::Topology) -> Self {
        let nodes = topology.nodes.into_iter().map(|(node, address)| (NodeId(node), address));
        let shards = topology.shards.into_iter().map(|(shard, route)| {
            let replicas = route.replicas.into_iter().map(NodeId).collect();
            let leader = route.leader.map(NodeId);
            (
                ShardId(shard),
                ShardRoute {
                    replicas,
                    leader,
                    is_dedicated: route.is_dedicated,
                    is_forming: route.is_forming,
                },
            )
        });
        Self {
            version: topology.version,
            source_node: NodeId(topology.source_node),
            nodes: nodes.collect(),
            shards: shards.collect(),
        }
    }
}
