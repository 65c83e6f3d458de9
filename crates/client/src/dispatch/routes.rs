//! Chooses the node through which each shard is reached.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vatwork_api::Topology;
use vatwork_types::{NodeId, ShardId};

use super::connections::{Availability, Connections};

#[derive(Clone, Copy)]
struct Route {
    leader: Option<NodeId>,
    /// The last node through which requests made no progress. Fallbacks start after it.
    failed_node: Option<NodeId>,
    /// False if only a node's hint has created the route.
    is_used: bool,
}

pub(super) struct Routes {
    pub topology: Arc<Topology>,
    routes: FxHashMap<ShardId, Route>,
    /// The node that was last tried while none was connected.
    last_idle_node: Option<NodeId>,
}

impl Routes {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self { topology, routes: FxHashMap::default(), last_idle_node: None }
    }

    fn get_route(&mut self, shard: ShardId) -> &mut Route {
        self.routes.entry(shard).or_insert_with(|| Route {
            leader: self.topology.shards.get(&shard).and_then(|route| route.leader),
            failed_node: None,
            is_used: false,
        })
    }

    /// Returns whether this is the first use.
    pub fn record_use(&mut self, shard: ShardId) -> bool {
        !std::mem::replace(&mut self.get_route(shard).is_used, true)
    }

    /// Returns the previous leader.
    pub fn set_leader(&mut self, shard: ShardId, leader: NodeId) -> Option<NodeId> {
        self.get_route(shard).leader.replace(leader)
    }

    /// Prefers other nodes than `node` until it is reported as the leader again.
    pub fn avoid_node(&mut self, shard: ShardId, node: NodeId) {
        let route = self.get_route(shard);
        route.leader.take_if(|leader| *leader == node);
        route.failed_node = Some(node);
    }

    /// Connects to each replica of the used shards, because a new leader announces itself to its
    /// connections. Returns whether none is missing. See `journal/design/standby-connections.md`.
    pub fn request_standby_connections(
        &mut self,
        now: Instant,
        connections: &mut Connections,
    ) -> bool {
        let mut is_complete = self.request_any_connection(now, connections);
        // Every client uses the control group, and no call's latency depends on it.
        let shards = self
            .routes
            .iter()
            .filter(|(shard, route)| route.is_used && **shard != ShardId::CONTROL);
        for route in shards.filter_map(|(shard, _)| self.topology.shards.get(shard)) {
            for node in route.replicas.iter().filter(|node| self.topology.nodes.contains_key(node))
            {
                is_complete &=
                    matches!(connections.request_connection(now, *node), Availability::Connected);
            }
        }
        is_complete
    }

    /// Any node announces changes of the nodes. Returns whether one is connected.
    fn request_any_connection(&mut self, now: Instant, connections: &mut Connections) -> bool {
        if connections.iter_connected_nodes().next().is_some() {
            return true;
        }
        let next_node =
            rotate_nodes(self.topology.nodes.keys().copied(), self.last_idle_node).next();
        self.last_idle_node =
            self.last_idle_node.and(next_node).or(Some(self.topology.source_node));
        if let Some(node) = self.last_idle_node {
            connections.request_connection(now, node);
        }
        false
    }

    /// Returns the best connected node: the leader, a replica, or any node, which forwards.
    /// Starts connecting to the better ones. `None` means that requests must wait.
    pub fn select_node(
        &mut self,
        now: Instant,
        shard: ShardId,
        connections: &mut Connections,
    ) -> Option<NodeId> {
        let Route { leader, failed_node, .. } = *self.get_route(shard);
        let topology = &*self.topology;
        let replicas = topology.shards.get(&shard).into_iter().flat_map(|route| &route.replicas);
        let candidates = leader.into_iter().chain(rotate_nodes(replicas.copied(), failed_node));
        for node in candidates.filter(|node| topology.nodes.contains_key(node)) {
            match connections.request_connection(now, node) {
                Availability::Connected => return Some(node),
                Availability::Connecting => return None,
                Availability::Unavailable => {}
            }
        }
        let fallback = rotate_nodes(connections.iter_connected_nodes(), failed_node).next();
        if fallback.is_none() {
            connections.request_connection(now, topology.source_node);
        }
        fallback
    }
}

/// Yields ascending `nodes` cyclically, ending with `last_node`.
fn rotate_nodes(
    nodes: impl Iterator<Item = NodeId> + Clone,
    last_node: Option<NodeId>,
) -> impl Iterator<Item = NodeId> {
    let later_nodes = nodes.clone().filter(move |node| Some(*node) > last_node);
    later_nodes.chain(nodes.filter(move |node| Some(*node) <= last_node))
}
