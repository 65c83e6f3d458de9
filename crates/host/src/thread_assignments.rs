//! Which worker thread runs each shard. A replica never changes its thread, so the choice anticipates
//! the leaderships that this node has and those that it would [inherit](crate::succession).

use std::collections::BTreeMap;

use vatwork_types::{NodeId, ShardId, cluster_map::ClusterMap};

use crate::succession::{choose_successors, get_leader_weight};

#[derive(Clone, Default)]
struct ThreadLoad {
    leader_weight: usize,
    /// What the loss of each other node would add to `leader_weight`.
    inherited_weights: BTreeMap<NodeId, usize>,
    shard_count: usize,
}

pub struct ThreadAssignments {
    node: NodeId,
    loads: Vec<ThreadLoad>,
    /// Indexes into `loads`.
    indexes: BTreeMap<ShardId, usize>,
}

impl ThreadAssignments {
    pub fn new(node: NodeId, thread_count: usize) -> Self {
        Self { node, loads: vec![ThreadLoad::default(); thread_count], indexes: BTreeMap::new() }
    }

    /// Spreads the new shards that this node should lead, and then those that it would inherit.
    pub fn handle_map(&mut self, map: &ClusterMap) {
        let (node, successors) = (self.node, choose_successors(map));
        let mut shards = Vec::from_iter(map.iter_node_shards(node).filter(|shard| {
            let may_lead = map.shards[shard].preferred_leader == node
                || successors.get(shard).is_none_or(|&successor| successor == node);
            may_lead && *shard != ShardId::CONTROL && !self.indexes.contains_key(shard)
        }));
        shards.sort_by_key(|shard| map.shards[shard].preferred_leader != node);
        for shard in shards {
            let placement = &map.shards[&shard];
            let leader = placement.preferred_leader;
            let get_weight = |load: &ThreadLoad| {
                load.leader_weight + load.inherited_weights.get(&leader).unwrap_or(&0)
            };
            let Some(index) = self.assign_shard(shard, get_weight) else { return };
            let load = &mut self.loads[index];
            *match leader == node {
                true => &mut load.leader_weight,
                false => load.inherited_weights.entry(leader).or_default(),
            } += get_leader_weight(placement);
        }
    }

    /// `None` if the host's own worker runs `shard`.
    pub fn find_thread(&mut self, shard: ShardId) -> Option<usize> {
        if shard == ShardId::CONTROL {
            return None;
        }
        self.indexes.get(&shard).copied().or_else(|| self.assign_shard(shard, |_| 0))
    }

    /// Chooses the thread with the least `get_weight`, and then with the least other work.
    fn assign_shard(
        &mut self,
        shard: ShardId,
        get_weight: impl Fn(&ThreadLoad) -> usize,
    ) -> Option<usize> {
        let (index, load) = (self.loads.iter_mut().enumerate())
            .min_by_key(|(_, load)| (get_weight(load), load.leader_weight + load.shard_count))?;
        load.shard_count += 1;
        self.indexes.insert(shard, index);
        Some(index)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::succession::tests::create_map;

    #[test]
    fn leaders_have_threads_of_their_own_after_the_loss_of_any_node() {
        let map = create_map(&[1, 2, 3, 1, 2, 3], 0);
        let successors = choose_successors(&map);
        for (node, lost_node) in [(1, 2), (1, 3), (2, 1), (2, 3), (3, 1), (3, 2)] {
            let mut assignments = ThreadAssignments::new(NodeId(node), 3);
            assignments.handle_map(&map);
            let led_shards = map.shards.iter().filter(|(shard, placement)| {
                let leader = placement.preferred_leader.0;
                leader == node || (leader == lost_node && successors[shard].0 == node)
            });
            let threads = led_shards.map(|(&shard, _)| assignments.find_thread(shard));
            assert_eq!(BTreeSet::from_iter(threads).len(), 3, "node={node} lost_node={lost_node}");
        }
    }
}
