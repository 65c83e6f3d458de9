//! Arranges the live nodes in a tree. Each asks its parent for machine code, and the root compiles.

use std::{
    cmp::Ordering,
    collections::BTreeSet,
    io,
    sync::{Arc, Mutex},
};

use vatwork_types::{NodeId, cluster_map::ClusterMap};

use crate::peer::refuse_peer;

const MAX_CHILD_COUNT: usize = 16;

/// One node's position in the tree of its current cluster map.
pub(super) struct TreePosition {
    node: NodeId,
    map: Mutex<Arc<ClusterMap>>,
}

impl TreePosition {
    pub(super) fn new(node: NodeId) -> Self {
        Self { node, map: Mutex::default() }
    }

    pub(super) fn set_map(&self, map: Arc<ClusterMap>) {
        *self.map.lock().expect("no holder panics") = map;
    }

    fn get_map(&self) -> Arc<ClusterMap> {
        self.map.lock().expect("no holder panics").clone()
    }

    /// A certificate is not enough, because a removed node keeps its own.
    pub(super) fn check_member(&self, peer: NodeId) -> io::Result<()> {
        match self.get_map().nodes.contains_key(&peer) {
            true => Ok(()),
            false => Err(refuse_peer(format!("node={peer} is not in the cluster"))),
        }
    }

    /// `Less` if `peer` may ask this node, and `Greater` if this node may ask `peer`.
    pub(super) fn compare_rank(&self, peer: NodeId) -> Ordering {
        let tree = SourceTree::from_map(&self.get_map());
        tree.get_rank(self.node).cmp(&tree.get_rank(peer))
    }

    /// Returns the parent with its peer address.
    pub(super) fn find_parent(&self) -> Option<(NodeId, String)> {
        let map = self.get_map();
        let parent = SourceTree::from_map(&map).find_parent(self.node)?;
        Some((parent, map.nodes[&parent].peer_address.clone()))
    }
}

/// Nodes in level order. Compiling delays a node's callers, so those that lead no shard come first
/// and the leaders of dedicated shards last. Among equals, followers of dedicated shards come later.
struct SourceTree {
    nodes: Vec<NodeId>,
    dedicated_nodes: BTreeSet<NodeId>,
}

impl SourceTree {
    fn from_map(map: &ClusterMap) -> Self {
        let placements = || map.shards.values().filter(|placement| placement.is_dedicated);
        let leaders = BTreeSet::from_iter(placements().map(|placement| placement.preferred_leader));
        let dedicated_nodes: BTreeSet<_> =
            placements().flat_map(|placement| placement.iter_nodes()).collect();
        let mut nodes: Vec<_> =
            map.nodes.keys().copied().filter(|node| !map.down_nodes.contains(node)).collect();
        let all_leaders: BTreeSet<_> =
            map.shards.values().map(|placement| placement.preferred_leader).collect();
        nodes.sort_by_key(|node| {
            (leaders.contains(node), all_leaders.contains(node), dedicated_nodes.contains(node))
        });
        Self { nodes, dedicated_nodes }
    }

    /// A node outside the tree ranks last.
    fn get_rank(&self, node: NodeId) -> usize {
        self.nodes.iter().position(|&member| member == node).unwrap_or(self.nodes.len())
    }

    /// A node of lower rank. The nodes of a hub ask the root, which saves their upgrades a hop.
    fn find_parent(&self, node: NodeId) -> Option<NodeId> {
        let index = self.get_rank(node).checked_sub(1)? / MAX_CHILD_COUNT;
        Some(self.nodes[if self.dedicated_nodes.contains(&node) { 0 } else { index }])
    }
}

#[cfg(test)]
pub(super) mod tests {
    use vatwork_types::{
        ShardId,
        cluster_map::{NodeDescriptor, ShardPlacement},
    };

    use super::*;

    /// Node 1 leads a dedicated shard on nodes 1 to 3.
    pub fn create_map(node_count: u32) -> ClusterMap {
        let (peer_address, client_address, failure_domain) = Default::default();
        let descriptor = NodeDescriptor { peer_address, client_address, failure_domain };
        let placement = ShardPlacement::new([1, 2, 3].map(NodeId).into(), NodeId(1));
        ClusterMap {
            nodes: (1..=node_count).map(|id| (NodeId(id), descriptor.clone())).collect(),
            shards: [(ShardId(1), ShardPlacement { is_dedicated: true, ..placement })].into(),
            ..ClusterMap::default()
        }
    }

    #[test]
    fn every_node_reaches_one_live_root_without_a_hub_in_three_hops() {
        let map = ClusterMap { down_nodes: [NodeId(4)].into(), ..create_map(1000) };
        let tree = SourceTree::from_map(&map);
        for node in (1..=1001).map(NodeId) {
            let path = std::iter::successors(Some(node), |&node| tree.find_parent(node));
            assert_eq!(path.take(4).last(), Some(NodeId(5)));
        }
    }

    #[test]
    fn follower_compiles_if_every_other_node_leads_a_shard() {
        let mut map = create_map(6);
        for id in 4..=6 {
            let placement = ShardPlacement::new([4, 5, 6].map(NodeId).into(), NodeId(id));
            map.shards.insert(ShardId(id), placement);
        }
        let tree = SourceTree::from_map(&map);
        assert_eq!([1, 3, 4].map(|id| tree.find_parent(NodeId(id))), [Some(NodeId(2)); 3]);
    }

    #[test]
    fn follower_compiles_if_every_node_holds_the_hub() {
        let tree = SourceTree::from_map(&create_map(3));
        let parents = [1, 2, 3].map(|id| tree.find_parent(NodeId(id)));
        assert_eq!(parents, [Some(NodeId(2)), None, Some(NodeId(2))]);
    }
}
