//! Leaders that fall silent under load, for good or briefly. All times are simulated.

use std::{collections::BTreeSet, time::Duration};

use rand::Rng;
use vatwork_sim::cluster::Cluster;
use vatwork_types::{NodeId, ShardId, control::ControlRequest};

use crate::{client::Counter, setup::start_cluster};

const CALL_INTERVAL: Duration = Duration::from_millis(2);

fn get_term(cluster: &Cluster, shard: ShardId) -> u64 {
    let replicas = cluster.get_statuses().into_values().flat_map(|status| status.replicas);
    replicas.filter(|replica| replica.shard == shard).map(|replica| replica.term).max().unwrap()
}

fn run_calls(cluster: &mut Cluster, counters: &mut [Counter], duration_ms: u32) {
    for _ in 0..duration_ms / 2 {
        counters.iter_mut().for_each(|counter| _ = counter.submit_increment(cluster));
        cluster.run_for(CALL_INTERVAL);
    }
}

fn get_max_latency_ms(cluster: &mut Cluster, counters: &mut [Counter]) -> u32 {
    let latencies = counters.iter_mut().flat_map(|counter| counter.verify_increments(cluster));
    latencies.max().unwrap().as_millis() as u32
}

#[test]
fn busy_leader_is_replaced_within_130_ms_for_callers_without_a_link_to_its_successor() {
    let (mut cluster, shard) = (start_cluster(30), ShardId(8));
    // Closes the links of the cluster's formation.
    cluster.run_for(Duration::from_secs(65));
    let replicas = cluster.get_map().shards[&shard].replicas.clone();
    let leader = cluster.get_leader(shard).unwrap();
    let statuses = cluster.get_statuses();
    let (remote_shard, remote_node) = (cluster.get_map().shards.iter().skip(1))
        .map(|(&shard, placement)| (shard, placement.preferred_leader))
        .find(|(_, node)| {
            !replicas.contains(node)
                && !statuses[node].peers.keys().any(|peer| replicas.contains(peer))
        })
        .unwrap();
    let follower = *replicas.iter().find(|&&node| node != leader).unwrap();
    let mut counters = [(follower, shard), (remote_node, shard), (remote_node, remote_shard)]
        .map(|(node, session_shard)| Counter::deploy(&mut cluster, node, session_shard, shard));
    run_calls(&mut cluster, &mut counters, 500);
    cluster.crash_node(leader);
    run_calls(&mut cluster, &mut counters, 1000);
    let latency_ms = get_max_latency_ms(&mut cluster, &mut counters);
    assert!(latency_ms <= 130, "latency_ms={latency_ms}");
}

/// Returns whether `shard` had an election during the stall.
fn stall_node(
    cluster: &mut Cluster,
    counters: &mut [Counter],
    (shard, node): (ShardId, NodeId),
    stall_ms: u32,
) -> bool {
    let term = get_term(cluster, shard);
    cluster.processes.get_mut(&node).unwrap().is_paused = true;
    run_calls(cluster, counters, stall_ms);
    let had_election = get_term(cluster, shard) > term;
    cluster.processes.get_mut(&node).unwrap().is_paused = false;
    run_calls(cluster, counters, 1000);
    let latency_ms = get_max_latency_ms(cluster, counters);
    assert!(latency_ms <= stall_ms + 20, "stall_ms={stall_ms} latency_ms={latency_ms}");
    had_election
}

#[test]
fn stalls_cost_no_more_than_their_duration_and_cause_no_election_once_they_are_usual() {
    let (mut cluster, shard) = (start_cluster(6), ShardId(2));
    let counters = &mut [Counter::deploy(&mut cluster, NodeId(1), ShardId(1), shard)];
    run_calls(&mut cluster, counters, 500);
    // The second stall is barely long enough for an election, which is the worst case.
    for stall_ms in [70, 104, 200, 200] {
        let leader = cluster.get_leader(shard).unwrap();
        let had_election = stall_node(&mut cluster, counters, (shard, leader), stall_ms);
        assert!(stall_ms > 100 || !had_election);
    }
    for node in (4..=6).map(NodeId) {
        stall_node(&mut cluster, counters, (shard, node), 200);
    }
    for _ in 0..8 {
        let leader = cluster.get_leader(shard).unwrap();
        let stall_ms = cluster.random.random_range(40..=170);
        assert!(!stall_node(&mut cluster, counters, (shard, leader), stall_ms), "{stall_ms}");
    }
    cluster.crash_node(cluster.get_leader(shard).unwrap());
    run_calls(&mut cluster, counters, 500);
    let latency_ms = get_max_latency_ms(&mut cluster, counters);
    assert!(latency_ms <= 250, "latency_ms={latency_ms}");
}

#[test]
fn leadership_returns_within_5_seconds_after_a_wrong_suspicion() {
    let (mut cluster, shard, leader) = (start_cluster(3), ShardId(2), NodeId(2));
    let counters = &mut [Counter::deploy(&mut cluster, NodeId(1), ShardId(1), shard)];
    run_calls(&mut cluster, counters, 1000);
    assert!(stall_node(&mut cluster, counters, (shard, leader), 200));
    run_calls(&mut cluster, counters, 4000);
    assert_eq!(cluster.get_leader(shard), Some(leader));
}

#[test]
fn suspicion_of_one_follower_changes_no_leader_and_delays_no_call() {
    let (mut cluster, shard) = (start_cluster(3), ShardId(2));
    let counters = &mut [Counter::deploy(&mut cluster, NodeId(2), shard, shard)];
    let first_term = get_term(&cluster, shard);
    for follower in [NodeId(1), NodeId(3)] {
        run_calls(&mut cluster, counters, 1000);
        cluster.network.blocked_links.insert((NodeId(2), follower));
        run_calls(&mut cluster, counters, 400);
        cluster.network.blocked_links.clear();
    }
    assert!(get_max_latency_ms(&mut cluster, counters) <= 20);
    assert_eq!(get_term(&cluster, shard), first_term);
}

#[test]
fn shards_of_a_lost_node_go_to_different_survivors_even_if_one_has_both_newest_logs() {
    for lagging_node in [None, Some(NodeId(1)), Some(NodeId(3))] {
        let (mut cluster, lost_node) = (start_cluster(3), NodeId(2));
        for index in 0..3 {
            let request = ControlRequest::AddShard { key: index.to_string(), is_dedicated: false };
            cluster.execute_control(NodeId(1), request).unwrap();
        }
        cluster.wait_until_healthy();
        let mut shards = cluster.get_map().shards.clone();
        shards.retain(|_, placement| placement.preferred_leader == lost_node);
        let deploy_counter = |&shard| Counter::deploy(&mut cluster, NodeId(1), shard, shard);
        let counters = &mut Vec::from_iter(shards.keys().map(deploy_counter));
        run_calls(&mut cluster, counters, 500);
        cluster.network.blocked_links.extend(lagging_node.map(|node| (lost_node, node)));
        run_calls(&mut cluster, counters, 30);
        cluster.crash_node(lost_node);
        run_calls(&mut cluster, counters, if lagging_node.is_some() { 500 } else { 120 });
        let leaders = BTreeSet::from_iter(shards.keys().map(|&shard| cluster.get_leader(shard)));
        assert_eq!(leaders, [Some(NodeId(1)), Some(NodeId(3))].into(), "{lagging_node:?}");
        assert!(get_max_latency_ms(&mut cluster, counters) <= 160, "{lagging_node:?}");
    }
}
