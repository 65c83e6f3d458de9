//! When a node may run kernels. See `failures` for the placement.

use std::time::Duration;

use vatwork_sim::cluster::Cluster;
use vatwork_types::{
    NodeId, ShardId,
    cluster_map::Grant,
    control::ControlRequest,
    inspect::Query,
    recovery::{LEASE_DURATION, LEASE_WAIT_DURATION},
    request::{RequestBody, ShardRequest},
};

use crate::{
    client::{Counter, Session, read_counter_module},
    cuts::create_token,
    forced_recovery::{assert_refused, create_nodes},
    setup::start_cluster,
};

/// Blocks every link between `nodes` and the others.
pub fn partition_nodes(cluster: &mut Cluster, nodes: impl IntoIterator<Item = u32>) {
    let nodes = create_nodes(nodes);
    for &node in &nodes {
        let peers = cluster.disks.keys().copied().filter(|peer| !nodes.contains(peer));
        cluster.network.blocked_links.extend(peers.flat_map(|peer| [(node, peer), (peer, node)]));
    }
}

#[track_caller]
fn assert_fast_increments(cluster: &mut Cluster, counter: &mut Counter, duration: Duration) {
    counter.submit_increments(cluster, duration.as_secs() as u32 * 5, Duration::from_millis(200));
    let latency = *counter.verify_increments(cluster).last().unwrap();
    assert!(latency < Duration::from_millis(50), "latency={latency:?}");
}

#[test]
fn traffic_restarts_and_spawns_outlast_an_outage_of_the_control_group() {
    for node_count in [9, 30] {
        let (mut cluster, shard) = (start_cluster(node_count), ShardId(2));
        let mut counter = Counter::deploy(&mut cluster, NodeId(4), shard, shard);
        (1..=3).for_each(|node| cluster.crash_node(NodeId(node)));
        assert_fast_increments(&mut cluster, &mut counter, 3 * LEASE_DURATION);

        for node in (4..=6).map(NodeId) {
            cluster.crash_node(node);
            cluster.start_node(node);
        }
        counter.verify_increments(&mut cluster);
        let module = vatwork_types::hash_module(&read_counter_module());
        let mut session = Session::open(&mut cluster, NodeId(4), shard);
        session.spawn_component(&mut cluster, module, shard).unwrap();
    }
}

#[test]
fn leader_that_reaches_only_its_followers_shares_their_leases() {
    let (mut cluster, leader) = (start_cluster(9), NodeId(4));
    let mut counter = Counter::deploy(&mut cluster, leader, ShardId(2), ShardId(2));
    for peer in create_nodes([1, 2, 3, 7, 8, 9]) {
        cluster.network.blocked_links.extend([(leader, peer), (peer, leader)]);
    }
    assert_fast_increments(&mut cluster, &mut counter, 3 * LEASE_DURATION);
}

#[test]
fn cut_off_shard_stops_before_a_revocation_returns_and_resumes_unaided() {
    let (mut cluster, node, shard) = (start_cluster(6), NodeId(4), ShardId(2));
    let mut counter = Counter::deploy(&mut cluster, node, shard, shard);
    let principal = create_token(&mut cluster, Grant::Viewer);
    cluster.run_for(Duration::from_secs(1));
    partition_nodes(&mut cluster, 4..=6);
    cluster
        .execute_control(NodeId(1), ControlRequest::RevokeToken { token: principal.token })
        .unwrap();
    assert_fast_increments(&mut cluster, &mut counter, Duration::from_secs(10));
    cluster.run_for(LEASE_WAIT_DURATION - Duration::from_secs(10));

    let body = RequestBody::Shard(shard, ShardRequest::Inspect(Query::Statistics));
    let request_id = cluster.submit_request(node, principal, body);
    assert_refused(
        cluster.execute_control_as(principal, node, ControlRequest::GetClusterMap),
        "no lease",
    );
    let increment_id = counter.submit_increment(&mut cluster);
    cluster.run_for(LEASE_DURATION);
    assert!(!cluster.has_response(request_id) && !cluster.has_response(increment_id));
    assert!(cluster.get_shard_summaries()[2].waiting_for.concat().contains("no lease"));

    cluster.network.blocked_links.clear();
    counter.verify_increments(&mut cluster);
    assert!(format!("{:?}", cluster.wait_for_response(request_id).0).contains("TokenRevoked"));
}

#[test]
fn nodes_that_were_all_paused_for_a_lease_resume_unaided() {
    for node_count in [1, 3] {
        let mut cluster = start_cluster(node_count);
        let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(1));
        counter.submit_increment(&mut cluster);
        cluster.processes.values_mut().for_each(|process| process.is_paused = true);
        cluster.run_for(2 * LEASE_DURATION);
        cluster.processes.values_mut().for_each(|process| process.is_paused = false);
        counter.verify_increments(&mut cluster);
        cluster.wait_until_healthy();
    }
}
