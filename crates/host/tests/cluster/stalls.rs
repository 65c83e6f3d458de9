//! Health and readiness while work does not advance.

use std::time::Duration;

use vatwork_sim::cluster::Cluster;
use vatwork_types::{NodeId, ShardId, status::ShardHealth};

use crate::{
    client::Counter,
    setup::{start_cluster, start_configured_cluster},
};

const STALL_DURATION: Duration = Duration::from_secs(8);

#[track_caller]
fn assert_health(cluster: &Cluster, shard: ShardId, expected: ShardHealth, cause: &str) {
    let summary = cluster.get_shard_summaries().remove(shard.0 as usize);
    assert!(
        summary.health == expected && summary.waiting_for.concat().contains(cause),
        "{summary:?}"
    );
}

fn list_unready_nodes(cluster: &Cluster) -> Vec<NodeId> {
    let statuses = cluster.get_statuses().into_values();
    statuses.filter(|status| !status.is_ready).map(|status| status.node).collect()
}

/// Returns a counter's caller, the caller's shard, and the counter's shard, which shares no node
/// with that shard and holds a minority of the control group.
fn start_disjoint_shards() -> (Cluster, Counter, ShardId, ShardId) {
    let mut cluster = start_cluster(6);
    let (source, destination) = (ShardId(3), ShardId(6));
    let map = cluster.get_map();
    let placement = &map.shards[&source];
    assert!(placement.replicas.is_disjoint(&map.shards[&destination].replicas));
    assert_ne!(placement.preferred_leader, map.shards[&ShardId::CONTROL].preferred_leader);
    let counter = Counter::deploy(&mut cluster, placement.preferred_leader, source, destination);
    (cluster, counter, source, destination)
}

#[test]
fn shard_whose_entries_do_not_commit_is_unavailable_and_its_leader_is_unready() {
    let (mut cluster, shard) = (start_cluster(3), ShardId(2));
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), shard, shard);
    cluster.run_for(STALL_DURATION);
    assert!(cluster.is_healthy());
    cluster.stalled_disks.extend([1, 2, 3].map(NodeId));
    counter.submit_increments(&mut cluster, 1, STALL_DURATION);
    assert_health(&cluster, shard, ShardHealth::Unavailable, "a log entry has not committed for");
    let reasons = &cluster.get_statuses()[&cluster.get_leader(shard).unwrap()].unready_reasons;
    assert!(reasons.concat().contains("shard=2: a log entry has not committed"), "{reasons:?}");
    cluster.stalled_disks.clear();
    counter.verify_increments(&mut cluster);
    cluster.wait_until_healthy();
}

#[test]
fn leader_that_cannot_reach_a_live_shard_reports_the_channel_and_is_unready() {
    let (mut cluster, mut counter, source, destination) = start_disjoint_shards();
    let leader = cluster.get_leader(source).unwrap();
    for &node in &cluster.get_map().shards[&destination].replicas {
        cluster.network.blocked_links.extend([(leader, node), (node, leader)]);
    }
    counter.submit_increments(&mut cluster, 1, STALL_DURATION);
    let cause = format!("the channel to shard={destination} has not been acknowledged");
    assert_health(&cluster, source, ShardHealth::Degraded, &cause);
    assert_eq!(list_unready_nodes(&cluster), [leader]);
    cluster.network.blocked_links.clear();
    counter.verify_increments(&mut cluster);
    cluster.wait_until_healthy();
}

#[test]
fn nodes_that_send_to_a_shard_that_is_down_stay_ready() {
    let (mut cluster, mut counter, source, destination) = start_disjoint_shards();
    cluster.get_map().shards[&destination]
        .replicas
        .iter()
        .for_each(|&node| cluster.crash_node(node));
    counter.submit_increments(&mut cluster, 1, STALL_DURATION);
    assert_health(&cluster, source, ShardHealth::Degraded, "has not been acknowledged");
    assert_eq!(list_unready_nodes(&cluster), []);
}

#[test]
fn blocked_worker_thread_is_named_in_the_health_of_its_shards() {
    let mut cluster = start_configured_cluster(3, |config| config.worker_count = 2);
    cluster.processes.get_mut(&NodeId(2)).unwrap().are_workers_blocked = true;
    cluster.run_for(STALL_DURATION);
    assert_health(
        &cluster,
        ShardId(2),
        ShardHealth::Degraded,
        "node=2: the worker thread has been blocked",
    );
    assert_eq!(list_unready_nodes(&cluster), [NodeId(2)]);
}
