//! Decides beforehand which follower takes over each shard of a lost node, so that no survivor gets
//! them all and leadership stays in the primary domain. Every node computes the same result from the same map.

use std::{cmp::Reverse, collections::BTreeMap};

use vatwork_types::{
    NodeId, ShardId,
    cluster_map::{ClusterMap, ShardPlacement},
};

/// A dedicated shard counts as this many leaders, which keeps others off its node and its worker.
const DEDICATED_LEADER_WEIGHT: usize = 4;

pub fn get_leader_weight(placement: &ShardPlacement) -> usize {
    if placement.is_dedicated { DEDICATED_LEADER_WEIGHT } else { 1 }
}

fn iter_followers<'a>(
    map: &'a ClusterMap,
    placement: &'a ShardPlacement,
) -> impl Iterator<Item = NodeId> + Clone {
    let live_nodes = placement.replicas.difference(&map.down_nodes).copied();
    live_nodes.filter(|&node| node != placement.preferred_leader)
}

/// Returns the successor of each preferred leader, except where any follower is as good as another.
pub fn choose_successors(map: &ClusterMap) -> BTreeMap<ShardId, NodeId> {
    let mut led_shards = BTreeMap::<NodeId, Vec<_>>::new();
    let mut weights = BTreeMap::<NodeId, usize>::new();
    let mut successors = BTreeMap::new();
    for (&shard, placement) in &map.shards {
        if shard == ShardId::CONTROL {
            let successor =
                iter_followers(map, placement).find(|&node| map.is_in_primary_domain(node));
            successors.extend(successor.map(|node| (shard, node)));
            continue;
        }
        led_shards.entry(placement.preferred_leader).or_default().push((shard, placement));
        *weights.entry(placement.preferred_leader).or_default() += get_leader_weight(placement);
    }
    for mut shards in led_shards.into_values() {
        shards.sort_by_key(|(_, placement)| Reverse(get_leader_weight(placement)));
        let mut inherited_weights = BTreeMap::<NodeId, usize>::new();
        for &(shard, placement) in &shards {
            let get_weight = |node: &NodeId| {
                let weight =
                    weights.get(node).unwrap_or(&0) + inherited_weights.get(node).unwrap_or(&0);
                (!map.is_in_primary_domain(*node), weight)
            };
            let mut followers = iter_followers(map, placement);
            let best = followers.clone().min_by_key(|node| (get_weight(node), node.0 ^ shard.0));
            let Some(best) = best else { continue };
            if shards.len() > 1 || followers.any(|node| get_weight(&node) > get_weight(&best)) {
                successors.insert(shard, best);
                *inherited_weights.entry(best).or_default() += get_leader_weight(placement);
            }
        }
    }
    successors
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// Shard `n` is on nodes 1 to 3, and has the leader `leaders[n - 1]`.
    pub fn create_map(leaders: &[u32], dedicated_shard: u32) -> ClusterMap {
        let shards = (1..).zip(leaders).map(|(shard, &leader)| {
            let placement = ShardPlacement::new([1, 2, 3].map(NodeId).into(), NodeId(leader));
            (ShardId(shard), ShardPlacement { is_dedicated: shard == dedicated_shard, ..placement })
        });
        ClusterMap { shards: shards.collect(), ..ClusterMap::default() }
    }

    fn list_successors(leaders: &[u32], dedicated_shard: u32) -> Vec<(u32, u32)> {
        let map = create_map(leaders, dedicated_shard);
        choose_successors(&map).into_iter().map(|(shard, node)| (shard.0, node.0)).collect()
    }

    #[test]
    fn shards_of_one_leader_have_different_successors_and_avoid_a_hub() {
        assert_eq!(list_successors(&[1, 2, 3], 0), []);
        assert_eq!(list_successors(&[1, 2, 3], 3), [(1, 2), (2, 1)]);
        let successors = list_successors(&[1, 2, 3, 1, 2, 3], 0);
        (0..3).for_each(|index| assert_ne!(successors[index].1, successors[index + 3].1));
    }
}
