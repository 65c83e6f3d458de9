//! The shards that `--faults lose-shard` stops. Shards share their nodes, so the workload deploys nothing in any
//! shard of the two nodes that are killed.

use anyhow::{Context as _, Result};
use vatwork_api::{ShardRoute, Topology};
use vatwork_types::{NodeId, ShardId};

/// A smaller cluster has no two nodes that leave a shard untouched.
pub(crate) const MIN_NODE_COUNT: u32 = 6;

/// Yields each two replicas of each shard that `accepts` selects, starting with the highest nodes.
fn iter_pairs(
    topology: &Topology,
    accepts: impl Fn(&ShardId) -> bool,
) -> impl Iterator<Item = [NodeId; 2]> {
    let routes =
        topology.iter_kernel_shards().filter(accepts).map(|shard| &topology.shards[&shard]);
    let mut pairs = Vec::from_iter(routes.flat_map(|ShardRoute { replicas, .. }| {
        (0..replicas.len()).map(|index| [replicas[index], replicas[(index + 1) % replicas.len()]])
    }));
    pairs.sort_by_key(|pair| std::cmp::Reverse(pair[0].min(pair[1])));
    pairs.into_iter()
}

fn count_members(route: &ShardRoute, pair: [NodeId; 2]) -> usize {
    pair.iter().filter(|node| route.replicas.contains(node)).count()
}

/// Returns the shards of the two highest nodes that have one in common. The control group starts on the lowest.
pub(crate) fn choose_spare_shards(topology: &Topology) -> Result<Vec<ShardId>> {
    let pair = iter_pairs(topology, |_| true).next().context("the cluster has no shard")?;
    let (spare, used): (Vec<_>, Vec<_>) = topology
        .iter_kernel_shards()
        .partition(|shard| count_members(&topology.shards[shard], pair) > 0);
    anyhow::ensure!(!used.is_empty(), "every shard has a replica on nodes={pair:?}: add --shards");
    Ok(spare)
}

/// Returns two nodes that are a majority of a spare shard, and of no other group. Replicas may have moved meanwhile.
pub(crate) fn choose_spare_majority(topology: &Topology, spare: &[ShardId]) -> Result<[NodeId; 2]> {
    let used = || topology.shards.iter().filter(|(shard, _)| !spare.contains(shard));
    let pairs = iter_pairs(topology, |shard| spare.contains(shard)).filter(|pair| {
        used().all(|(_, route)| 2 * count_members(route, *pair) < route.replicas.len())
    });
    let count_replicas =
        |pair: &_| used().map(|(_, route)| count_members(route, *pair)).sum::<usize>();
    pairs.min_by_key(count_replicas).with_context(|| {
        format!("each majority of spare_shards={spare:?} is also one of another shard")
    })
}
