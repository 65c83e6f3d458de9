//! The shards that `--faults lose-shard` stops. Shards share their nodes, so these get nodes of their own.
//! They are added after the workload's components and sessions, so only later spawns can use them.

use anyhow::{Context as _, Result};
use vatwork_client::Operator;
use vatwork_launcher::LocalCluster;
use vatwork_types::NodeId;

use crate::{run::target::LocalTarget, workload::Context};

const SPARE_NODE_COUNT: usize = 3;

/// Gives the new nodes as many shards as the others have, so that no replica moves to them.
pub(crate) async fn add_spare_shards(context: &Context, target: &LocalTarget) -> Result<()> {
    let topology = context.client.refresh_topology().await?;
    let shard_count =
        (topology.iter_kernel_shards().count() * SPARE_NODE_COUNT).div_ceil(topology.nodes.len());
    context.report_progress(format!("Adding {SPARE_NODE_COUNT} nodes and {shard_count} shards"));
    for _ in 0..SPARE_NODE_COUNT {
        target.run_blocking(LocalCluster::add_node).await?;
    }
    target.run_blocking(LocalCluster::wait_until_ready).await?;
    let operator = Operator::new(&context.client);
    for index in 0..shard_count {
        let shard = operator.add_shard(&format!("spare-{index}"), false).await?;
        target.spare_shards.borrow_mut().push(shard);
    }
    context.client.refresh_topology().await?;
    Ok(())
}

/// Returns two nodes that are a majority of a spare shard, and of no other shard. If possible, they
/// lead no other shard either.
pub(crate) async fn choose_spare_majority(
    context: &Context,
    target: &LocalTarget,
) -> Result<Vec<NodeId>> {
    let topology = context.client.refresh_topology().await?;
    let spare_shards = target.spare_shards.borrow();
    let (spare, used): (Vec<_>, Vec<_>) =
        topology.shards.iter().partition(|(shard, _)| spare_shards.contains(shard));
    let pairs = spare.iter().flat_map(|(_, route)| {
        let replicas = &route.replicas;
        (0..replicas.len()).map(|index| [replicas[index], replicas[(index + 1) % replicas.len()]])
    });
    let is_harmless = |pair: &[NodeId; 2]| {
        used.iter().all(|(_, route)| {
            2 * pair.iter().filter(|node| route.replicas.contains(node)).count()
                < route.replicas.len()
        })
    };
    let count_leaders = |pair: &[NodeId; 2]| {
        used.iter()
            .filter(|(_, route)| route.leader.is_some_and(|node| pair.contains(&node)))
            .count()
    };
    let pair = pairs.filter(is_harmless).min_by_key(count_leaders);
    pair.map(Vec::from).with_context(|| {
        format!("each majority of spare_shards={spare_shards:?} is also one of another shard")
    })
}
