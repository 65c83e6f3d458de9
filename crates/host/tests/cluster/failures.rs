//! Crashes, partitions, packet loss and lost disks.
//!
//! With 6 nodes, the control group is on nodes 1 to 5, the odd shards on 1 to 3, and the even ones on
//! 4 to 6. Node 4 leads shard 2. With 3 nodes, each node leads the shard of its own number.

use std::{collections::BTreeSet, time::Duration};

use rand::Rng;
use vatwork_types::{
    NodeId, ShardId,
    control::{AuditRecord, ControlRequest, ControlResponse},
    request::RequestError,
    status::ShardHealth,
};

use crate::{
    client::Counter,
    setup::{start_cluster, start_configured_cluster},
};

const CALL_INTERVAL: Duration = Duration::from_millis(1);
/// In simulated time.
const FAILOVER_LIMIT: Duration = Duration::from_millis(1500);

#[test]
fn a_lost_leader_is_routed_around_by_nodes_with_and_without_a_replica() {
    for (node, session_shard) in [(5, 2), (1, 2), (1, 1)] {
        let mut cluster = start_cluster(6);
        let mut counter =
            Counter::deploy(&mut cluster, NodeId(node), ShardId(session_shard), ShardId(2));
        counter.submit_increments(&mut cluster, 50, CALL_INTERVAL);
        assert_eq!(cluster.get_leader(ShardId(2)), Some(NodeId(4)));
        cluster.crash_node(NodeId(4));
        let latency = counter.verify_increments(&mut cluster).pop().unwrap();
        println!("node={node} session_shard={session_shard} latency={latency:?}");
        assert!(latency < FAILOVER_LIMIT);
    }
}

#[test]
fn a_leader_whose_process_exits_is_replaced_without_any_timeout() {
    let mut cluster = start_cluster(6);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(2), ShardId(2));
    for lagging_node in [NodeId(5), NodeId(6)] {
        cluster.network.blocked_links.insert((NodeId(4), lagging_node));
        counter.submit_increments(&mut cluster, 20, CALL_INTERVAL);
        cluster.kill_node(NodeId(4));
        cluster.run_for(CALL_INTERVAL);
        // Real peers dial again as soon as their connections end.
        for node in [NodeId(5), NodeId(6)] {
            let now = cluster.get_now(node);
            cluster.get_host(node).handle_connection_refused(now, NodeId(4));
            cluster.run_for(CALL_INTERVAL);
        }
        let latency = counter.verify_increments(&mut cluster).pop().unwrap();
        assert!(latency < Duration::from_millis(60), "simulated latency={latency:?}");
        cluster.network.blocked_links.clear();
        cluster.start_node(NodeId(4));
        cluster.wait_until_healthy();
    }
}

#[test]
fn leadership_returns_to_a_restarted_node() {
    let mut cluster = start_configured_cluster(6, |config| config.worker_count = 2);
    let mut counter = Counter::deploy(&mut cluster, NodeId(2), ShardId(1), ShardId(2));
    cluster.crash_node(NodeId(4));
    counter.submit_increments(&mut cluster, 100, Duration::from_millis(50));
    assert!(cluster.get_map().down_nodes.contains(&NodeId(4)));
    cluster.start_node(NodeId(4));
    counter.submit_increments(&mut cluster, 1000, Duration::from_millis(7));
    counter.verify_increments(&mut cluster);
    assert_eq!(cluster.get_leader(ShardId(2)), Some(NodeId(4)));
    assert!(cluster.get_map().down_nodes.is_empty());
}

#[test]
fn a_restart_within_the_liveness_timeout_resets_routes() {
    let mut cluster = start_cluster(6);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(2), ShardId(2));
    counter.submit_increments(&mut cluster, 10, CALL_INTERVAL);
    cluster.crash_node(NodeId(4));
    cluster.start_node(NodeId(4));
    counter.verify_increments(&mut cluster);
}

#[test]
fn a_graceful_shutdown_needs_no_timeout() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(3), ShardId(1), ShardId(1));
    counter.submit_increments(&mut cluster, 20, CALL_INTERVAL);
    let (start_time, now) = (cluster.time, cluster.get_now(NodeId(1)));
    cluster.get_host(NodeId(1)).begin_shutdown(now);
    while !cluster.get_host(NodeId(1)).is_handed_over() {
        counter.submit_increments(&mut cluster, 1, CALL_INTERVAL);
    }
    cluster.crash_node(NodeId(1));
    let latency = counter.verify_increments(&mut cluster).pop().unwrap();
    println!("latency={latency:?}");
    assert!(cluster.time.duration_since(start_time) < Duration::from_millis(100));
}

#[test]
fn every_lost_packet_is_followed_by_a_route_reset() {
    let mut cluster = start_cluster(6);
    let mut counter = Counter::deploy(&mut cluster, NodeId(5), ShardId(1), ShardId(2));
    cluster.network.packet_faults.loss = 0.05;
    for _ in 0..30 {
        counter.submit_increments(&mut cluster, 5, CALL_INTERVAL);
        counter.verify_increments(&mut cluster);
    }
}

#[test]
fn a_follower_relays_around_a_broken_link() {
    let (forward, backward) = ((NodeId(1), NodeId(2)), (NodeId(2), NodeId(1)));
    for links in [&[forward][..], &[backward], &[forward, backward]] {
        let mut cluster = start_cluster(3);
        let mut counters = [1, 2]
            .map(|shard| Counter::deploy(&mut cluster, NodeId(1), ShardId(shard), ShardId(2)));
        cluster.network.blocked_links.extend(links);
        for counter in &mut counters {
            counter.submit_increments(&mut cluster, 100, Duration::from_millis(50));
            counter.verify_increments(&mut cluster);
        }
        assert_eq!(cluster.get_leader(ShardId(1)), Some(NodeId(1)));
        assert_eq!(cluster.get_leader(ShardId(2)), Some(NodeId(2)));
    }
}

#[test]
fn a_leader_that_can_only_send_is_replaced() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(2), ShardId(1), ShardId(1));
    cluster.network.blocked_links.extend([(NodeId(2), NodeId(1)), (NodeId(3), NodeId(1))]);
    assert!(counter.verify_increments(&mut cluster)[0] < FAILOVER_LIMIT);
}

#[test]
fn shards_serve_fail_over_and_restart_while_the_control_group_is_down() {
    let mut cluster = start_cluster(6);
    let mut counter = Counter::deploy(&mut cluster, NodeId(6), ShardId(4), ShardId(2));
    (1..=4).for_each(|node| cluster.crash_node(NodeId(node)));
    counter.verify_increments(&mut cluster);
    cluster.start_node(NodeId(4));
    cluster.wait_until(|cluster| cluster.get_leader(ShardId(2)) == Some(NodeId(4)));
    counter.verify_increments(&mut cluster);

    let response = cluster.execute_control(NodeId(4), ControlRequest::GetClusterMap);
    assert_eq!(
        response,
        Ok(Some(ControlResponse::ClusterMap(Box::new((*cluster.get_map()).clone()))))
    );
    let control_summary = &cluster.get_shard_summaries()[0];
    assert_eq!(control_summary.health, ShardHealth::Unavailable);
    assert_eq!(control_summary.waiting_for[0], "node=1 is unreachable");
}

#[test]
fn traffic_between_shards_outlasts_a_control_outage_of_many_leases() {
    let mut cluster = start_cluster(15);
    cluster.run_for(Duration::from_secs(3));
    let map = cluster.get_map();
    let voters = &map.shards[&ShardId::CONTROL].replicas;
    // The three voters that share no kernel shard.
    let mut lost_nodes = BTreeSet::new();
    for &voter in voters {
        let mut shards = map.iter_node_shards(voter).skip(1);
        if shards.all(|shard| map.shards[&shard].replicas.is_disjoint(&lost_nodes)) {
            lost_nodes.insert(voter);
        }
    }
    let mut counter = Counter::deploy(&mut cluster, NodeId(15), ShardId(1), ShardId(2));
    lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
    counter.submit_increments(&mut cluster, 1200, Duration::from_millis(100));
    assert_eq!(cluster.get_shard_summaries()[0].health, ShardHealth::Unavailable);
    let latencies = counter.verify_increments(&mut cluster);
    assert!(latencies[1180] < Duration::from_millis(20) && latencies[1200] < FAILOVER_LIMIT);
}

#[test]
fn the_whole_cluster_recovers_from_a_power_loss() {
    let mut cluster = start_cluster(6);
    let mut counter = Counter::deploy(&mut cluster, NodeId(3), ShardId(1), ShardId(2));
    counter.submit_increments(&mut cluster, 50, CALL_INTERVAL);
    (1..=6).for_each(|node| cluster.crash_node(NodeId(node)));
    (1..=6).for_each(|node| cluster.start_node(NodeId(node)));
    counter.verify_increments(&mut cluster);
    cluster.wait_until_healthy();
}

#[test]
fn every_founder_in_turn_can_lose_its_disk() {
    let mut cluster = start_cluster(4);
    let mut counter = Counter::deploy(&mut cluster, NodeId(4), ShardId(1), ShardId(1));
    for node in (1..=3).map(NodeId) {
        counter.submit_increments(&mut cluster, 10, CALL_INTERVAL);
        cluster.crash_node(node);
        cluster.disks.remove(&node);
        cluster.start_node(node);
        cluster.wait_until_healthy();
        counter.verify_increments(&mut cluster);
    }
    let request = ControlRequest::ListAuditRecords { after: None, limit: 10 };
    let Ok(Some(ControlResponse::AuditRecords(records))) =
        cluster.execute_control(NodeId(1), request)
    else {
        panic!("expected audit records")
    };
    assert!(records[0].action.starts_with("upload module="));
}

#[test]
fn an_isolated_node_with_an_empty_disk_does_not_act_on_the_initial_map() {
    let mut cluster = start_cluster(3);
    cluster.crash_node(NodeId(1));
    cluster.disks.remove(&NodeId(1));
    cluster.isolate_node(NodeId(1));
    cluster.start_node(NodeId(1));
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.processes[&NodeId(1)].map.is_none());
    assert_eq!(cluster.get_statuses()[&NodeId(1)].replicas, []);
}

#[test]
fn founders_that_all_lost_their_stores_do_not_recreate_their_shards() {
    let mut cluster = start_cluster(3);
    (1..=3).for_each(|node| cluster.crash_node(NodeId(node)));
    cluster.disks.clear();
    for node in (1..=3).map(NodeId) {
        let mut config = cluster.create_config(node);
        config.has_lost_store = true;
        cluster.start_configured_node(config);
    }
    cluster.run_for(Duration::from_secs(10));
    let healths: Vec<_> =
        cluster.get_shard_summaries().iter().map(|summary| summary.health).collect();
    assert_eq!(healths, [ShardHealth::Unavailable; 4]);
}

#[test]
fn a_node_with_an_older_disk_catches_up() {
    let mut cluster = start_cluster(3);
    let old_disk = cluster.disks[&NodeId(1)].clone_durable();
    let request = ControlRequest::AddShard { key: "later".into(), is_dedicated: false };
    cluster.execute_control(NodeId(2), request).unwrap();
    let mut counter = Counter::deploy(&mut cluster, NodeId(2), ShardId(1), ShardId(4));
    counter.verify_increments(&mut cluster);
    cluster.crash_node(NodeId(1));
    cluster.disks.insert(NodeId(1), old_disk);
    cluster.start_node(NodeId(1));
    cluster.wait_until_healthy();
    cluster.crash_node(NodeId(3));
    counter.verify_increments(&mut cluster);
}

#[test]
fn vouching_for_a_disk_ends_the_wait_for_a_dead_node() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(2));
    let node = NodeId(2);
    cluster.crash_node(NodeId(3));
    cluster.crash_node(node);
    cluster.start_node(node);
    let request_id = counter.submit_increment(&mut cluster);
    cluster.run_for(Duration::from_secs(40));
    assert!(!cluster.has_response(request_id));
    assert!(
        cluster.get_shard_summaries()[1]
            .waiting_for
            .iter()
            .any(|reason| reason.contains("rolled-back disk"))
    );

    let result = cluster.execute_control(
        NodeId(1),
        ControlRequest::VouchForDisk { node, boot_id: 0, expiry_uptime_ms: None },
    );
    assert!(matches!(result, Err(RequestError::Conflict { .. })));
    let boot_id = cluster.get_statuses()[&node].boot_id;
    let result = cluster.execute_control(
        NodeId(1),
        ControlRequest::VouchForDisk { node, boot_id, expiry_uptime_ms: None },
    );
    assert_eq!(result, Ok(Some(ControlResponse::VouchedShards((0..=3).map(ShardId).collect()))));
    counter.verify_increments(&mut cluster);
    let plan = cluster.preview_recovery(node, &[NodeId(3)].into()).unwrap();
    assert_eq!(plan.shards, [].into());

    cluster.run_for(Duration::from_secs(1));
    let request = ControlRequest::ListAuditRecords { after: Some(1), limit: 10 };
    let Ok(Some(ControlResponse::AuditRecords(records))) = cluster.execute_control(node, request)
    else {
        panic!("expected audit records")
    };
    let is_vouch =
        |record: &&AuditRecord| record.action.starts_with("vouch for the disk on node=2");
    assert_eq!(records.iter().filter(is_vouch).count(), 1);
}

#[test]
fn a_busy_worker_keeps_its_leadership_and_a_blocked_one_loses_it() {
    let mut cluster = start_configured_cluster(3, |config| config.worker_count = 2);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(2), ShardId(2));
    cluster.processes.get_mut(&NodeId(2)).unwrap().are_workers_blocked = true;
    counter.submit_increments(&mut cluster, 20, Duration::from_millis(100));
    assert_eq!(cluster.get_leader(ShardId(2)), Some(NodeId(2)));
    counter.verify_increments(&mut cluster);
    assert_ne!(cluster.get_leader(ShardId(2)), Some(NodeId(2)));
    cluster.processes.get_mut(&NodeId(2)).unwrap().are_workers_blocked = false;
    cluster.wait_until_healthy();
    counter.verify_increments(&mut cluster);
}

#[test]
fn calls_survive_a_random_sequence_of_faults() {
    let mut cluster = start_configured_cluster(5, |config| {
        config.worker_count = 1 + config.node.0 as usize % 3;
        config.control.replacement_timeout = Duration::from_secs(1);
    });
    let mut counters = [(1, 2), (3, 3), (4, 1)].map(|(session_shard, component_shard)| {
        Counter::deploy(&mut cluster, NodeId(5), ShardId(session_shard), ShardId(component_shard))
    });
    cluster.network.packet_faults.loss = 0.01;
    for _ in 0..12 {
        let node = NodeId(cluster.random.random_range(1..=4));
        let old_disk = cluster.disks[&node].clone_durable();
        counters
            .iter_mut()
            .for_each(|counter| counter.submit_increments(&mut cluster, 5, CALL_INTERVAL));
        let fault_index = cluster.random.random_range(0..5);
        match fault_index {
            0 => cluster.isolate_node(node),
            1 => cluster.network.blocked_links.extend([(node, NodeId(node.0 + 1))]),
            _ => cluster.crash_node(node),
        }
        let interval = Duration::from_millis(cluster.random.random_range(1..200));
        counters
            .iter_mut()
            .for_each(|counter| counter.submit_increments(&mut cluster, 10, interval));
        match fault_index {
            2 => _ = cluster.disks.remove(&node),
            3 => _ = cluster.disks.insert(node, old_disk),
            _ => cluster.network.blocked_links.clear(),
        }
        if !cluster.processes.contains_key(&node) {
            cluster.start_node(node);
        }
        cluster.wait_until_healthy();
        for counter in &mut counters {
            counter.verify_increments(&mut cluster);
        }
    }
}

#[test]
fn a_lost_request_or_response_is_detected_with_the_next_heartbeat() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(2), ShardId(2));
    for link in [(NodeId(1), NodeId(2)), (NodeId(2), NodeId(1))] {
        cluster.network.blocked_links.insert(link);
        let request_id = counter.submit_increment(&mut cluster);
        cluster.run_for(Duration::from_millis(10));
        assert!(!cluster.has_response(request_id));
        cluster.network.blocked_links.clear();
        cluster.run_for(Duration::from_millis(250));
        assert!(cluster.has_response(request_id));
        counter.verify_increments(&mut cluster);
    }
}

#[test]
fn moved_nodes_learn_their_new_addresses_without_the_control_group() {
    let mut cluster = start_cluster(3);
    // Neither finishes its recovery, so the control group commits nothing.
    cluster.network.blocked_links.extend([(NodeId(2), NodeId(3)), (NodeId(3), NodeId(2))]);
    for node in [2, 3].map(NodeId) {
        cluster.kill_node(node);
        let mut config = cluster.create_config(node);
        config.descriptor.peer_address = format!("moved-{node}");
        cluster.start_configured_node(config);
    }
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.get_host(NodeId(2)).get_peer_address(NodeId(3)), Some("moved-3"));
    assert_eq!(cluster.get_host(NodeId(3)).get_peer_address(NodeId(2)), Some("moved-2"));
}
