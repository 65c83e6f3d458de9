//! Voters that had replaced a forced survivor, and that return.

use std::{collections::BTreeSet, time::Duration};

use vatwork_sim::cluster::Cluster;
use vatwork_types::{NodeId, ShardId, control::ControlRequest, status::ShardHealth};

use crate::{client::Counter, setup::start_cluster};

const SHARD: ShardId = ShardId(2);
const SURVIVOR: NodeId = NodeId(4);

fn force_shard(cluster: &mut Cluster, node: NodeId, shard: ShardId) {
    cluster.commit_log.lock().accept_data_loss(shard);
    let boot_id = cluster.get_statuses()[&node].boot_id;
    let (log_position, expiry_uptime_ms) = (None, None);
    let request =
        ControlRequest::ForceSoleVoter { node, boot_id, shard, log_position, expiry_uptime_ms };
    cluster.execute_control(node, request).unwrap();
}

/// Forces `SURVIVOR` after it has been replaced and its successors have crashed. Returns those.
fn force_replaced_survivor(cluster: &mut Cluster) -> BTreeSet<NodeId> {
    assert!(cluster.get_map().shards[&SHARD].contains_node(SURVIVOR));
    cluster.crash_node(SURVIVOR);
    cluster.run_for(Duration::from_secs(40));
    let old_voters = cluster.get_map().shards[&SHARD].replicas.clone();
    assert!(!old_voters.contains(&SURVIVOR));
    old_voters.iter().for_each(|&node| cluster.crash_node(node));
    cluster.start_node(SURVIVOR);
    cluster.run_for(Duration::from_millis(50));
    force_shard(cluster, SURVIVOR, SHARD);
    old_voters
}

fn count_fenced_replicas(cluster: &Cluster) -> usize {
    let replicas = cluster.get_statuses().into_values().flat_map(|status| status.replicas);
    replicas.filter(|replica| replica.shard == SHARD && replica.is_fenced()).count()
}

#[test]
fn survivor_outside_the_placement_serves_and_grows_beside_fenced_voters() {
    let mut cluster = start_cluster(9);
    let old_voters = force_replaced_survivor(&mut cluster);
    old_voters.iter().for_each(|&node| cluster.start_node(node));
    cluster.wait_until(|cluster| {
        count_fenced_replicas(cluster) == old_voters.len()
            && cluster.get_shard_summaries()[SHARD.0 as usize].health == ShardHealth::Healthy
    });
    Counter::deploy(&mut cluster, NodeId(1), SHARD, SHARD).verify_increments(&mut cluster);
}

#[test]
fn old_voters_that_return_without_the_survivor_never_serve_until_one_is_forced() {
    let mut cluster = start_cluster(9);
    let old_voters = force_replaced_survivor(&mut cluster);
    cluster.run_for(Duration::from_secs(3));
    cluster.crash_node(SURVIVOR);
    // The old voters reach each other before any node with the newer map.
    for &node in &old_voters {
        let peers = (1..=9).map(NodeId).filter(|peer| !old_voters.contains(peer));
        cluster.network.blocked_links.extend(peers.map(|peer| (peer, node)));
        cluster.start_node(node);
    }
    for time_ms in 0..5000 {
        if time_ms == 400 {
            cluster.network.blocked_links.clear();
        }
        cluster.run_for(Duration::from_millis(1));
        let mut replicas = cluster.get_statuses().into_values().flat_map(|status| status.replicas);
        let has_kernel =
            replicas.any(|replica| replica.shard == SHARD && replica.statistics.is_some());
        assert!(!has_kernel, "an old voter serves at time_ms={time_ms}");
    }
    let summary = cluster.get_shard_summaries().remove(SHARD.0 as usize);
    assert!(summary.waiting_for.concat().contains("that `force-recover` chose"), "{summary:?}");

    force_shard(&mut cluster, *old_voters.first().unwrap(), SHARD);
    cluster.run_for(Duration::from_secs(10));
    // Other shards wait for the survivor's node.
    cluster.start_node(SURVIVOR);
    Counter::deploy(&mut cluster, NodeId(1), SHARD, SHARD).verify_increments(&mut cluster);
    cluster.wait_until(|cluster| count_fenced_replicas(cluster) == 1);
    assert!(cluster.get_statuses()[&SURVIVOR].replicas.iter().any(|replica| replica.is_fenced()));
}

#[test]
fn forced_shard_serves_only_once_its_recovery_is_recorded_or_that_has_timed_out() {
    for is_control_reachable in [true, false] {
        let mut cluster = start_cluster(6);
        let node = NodeId(6);
        (4..6).for_each(|node| cluster.crash_node(NodeId(node)));
        cluster.run_for(Duration::from_secs(5));
        if !is_control_reachable {
            cluster.isolate_node(node);
        }
        force_shard(&mut cluster, node, SHARD);
        cluster.poll_condition(Duration::from_millis(1), |cluster| {
            let mut replicas = cluster.get_statuses().remove(&node).unwrap().replicas.into_iter();
            replicas.any(|replica| replica.shard == SHARD && replica.statistics.is_some())
        });
        let map = cluster.processes[&node].map.as_ref().unwrap();
        assert_eq!(map.get_forced_recovery_count(SHARD), u64::from(is_control_reachable));
    }
}
