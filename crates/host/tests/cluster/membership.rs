//! Adding, replacing and removing nodes, and adding shards.

use std::time::Duration;

use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_types::{
    NodeId, ShardId,
    control::{ControlRequest, ControlResponse},
    request::{ReplyAddress, Request, RequestBody, RequestError, Response},
};

use crate::{
    client::{Counter, Session, upload_counter},
    setup::start_cluster,
};

#[test]
fn the_replicas_of_dead_nodes_are_replaced() {
    let mut cluster = start_cluster(6);
    let mut counter = Counter::deploy(&mut cluster, NodeId(6), ShardId(1), ShardId(3));
    for node in (1..=3).map(NodeId) {
        cluster.crash_node(node);
        counter.submit_increments(&mut cluster, 300, Duration::from_millis(100));
        cluster.wait_until_healthy();
        assert_eq!(cluster.get_map().iter_node_shards(node).count(), 0);
        counter.verify_increments(&mut cluster);
    }
}

#[test]
fn a_replaced_node_that_returns_gets_replicas_again() {
    let mut cluster = start_cluster(4);
    let mut counter = Counter::deploy(&mut cluster, NodeId(4), ShardId(1), ShardId(2));
    cluster.crash_node(NodeId(1));
    cluster.wait_until_healthy();
    cluster.start_node(NodeId(1));
    counter.submit_increments(&mut cluster, 200, Duration::from_millis(100));
    cluster.wait_until_healthy();
    let placed_shards: Vec<_> = cluster.get_map().iter_node_shards(NodeId(1)).collect();
    let held_shards: Vec<_> =
        cluster.get_statuses()[&NodeId(1)].replicas.iter().map(|replica| replica.shard).collect();
    assert_eq!(placed_shards.len(), 3);
    assert_eq!(held_shards, placed_shards);
    counter.verify_increments(&mut cluster);
}

#[test]
fn joining_nodes_get_an_even_share_of_the_replicas() {
    let mut cluster = start_cluster(4);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(2));
    cluster.start_node(NodeId(5));
    cluster.start_node(NodeId(6));
    counter.submit_increments(&mut cluster, 1000, Duration::from_millis(15));
    cluster.wait_until_healthy();
    let map = cluster.get_map();
    // Each new node adds a shard, so there are six and the control group.
    assert_eq!(map.shards.len(), 7);
    for node in (1..=6).map(NodeId) {
        assert_eq!(
            map.iter_node_shards(node).filter(|&shard| shard != ShardId::CONTROL).count(),
            3
        );
    }
    counter.verify_increments(&mut cluster);
}

#[test]
fn every_founder_can_be_drained_and_removed() {
    let mut cluster = start_cluster(3);
    (4..=6).for_each(|node| cluster.start_node(NodeId(node)));
    cluster.wait_until_healthy();
    let entry_node = NodeId(4);
    let mut counter = Counter::deploy(&mut cluster, entry_node, ShardId(1), ShardId(2));
    for node in (1..=3).map(NodeId) {
        let result = cluster.execute_control(entry_node, ControlRequest::RemoveNode { node });
        assert!(matches!(result, Err(RequestError::Conflict { .. })));
        cluster
            .execute_control(entry_node, ControlRequest::SetDraining { node, is_draining: true })
            .unwrap();
        counter.submit_increments(&mut cluster, 500, Duration::from_millis(5));
        cluster.wait_until(|cluster| cluster.get_map().iter_node_shards(node).count() == 0);
        cluster.wait_until(|cluster| cluster.get_statuses()[&node].replicas.is_empty());
        cluster.execute_control(entry_node, ControlRequest::RemoveNode { node }).unwrap();
        cluster.wait_until(|cluster| !cluster.get_statuses()[&node].is_ready);
        cluster.crash_node(node);
        counter.verify_increments(&mut cluster);
    }

    let mut config = cluster.create_config(NodeId(7));
    config.seeds.insert(entry_node, "peer-4".into());
    cluster.start_configured_node(config);
    cluster.wait_until_healthy();
    assert!(cluster.get_map().nodes.keys().copied().eq((4..=7).map(NodeId)));
}

#[test]
fn removed_node_gets_no_map_and_no_service_whatever_its_disk_and_after_restarts() {
    let (mut cluster, node) = (start_cluster(4), NodeId(1));
    cluster.execute_control(node, ControlRequest::SetDraining { node, is_draining: true }).unwrap();
    cluster.wait_until(|cluster| cluster.get_map().iter_node_shards(node).count() == 0);
    cluster.kill_node(node);
    let old_disk = cluster.disks[&node].clone_durable();
    cluster.execute_control(NodeId(2), ControlRequest::RemoveNode { node }).unwrap();
    cluster.wait_until_healthy();
    let removal_version = cluster.get_map().version;
    for peer in (2..=4).map(NodeId) {
        cluster.kill_node(peer);
        cluster.start_node(peer);
    }
    cluster.wait_until_healthy();
    // What a peer with an older map would relay.
    let reply_to = ReplyAddress { node, connection_id: 1, request_id: 1 };
    let body = RequestBody::Control(ControlRequest::SetReplicaCount { replica_count: 1 });
    let now = cluster.get_now(NodeId(2));
    cluster
        .get_host(NodeId(2))
        .handle_request(now, Request { reply_to, principal: OPERATOR, body });
    for disk in [old_disk, Default::default()] {
        cluster.disks.insert(node, disk);
        cluster.start_node(node);
        let request = ControlRequest::SetReplicaCount { replica_count: 1 };
        let request_id = cluster.submit_request(node, OPERATOR, RequestBody::Control(request));
        cluster.run_for(Duration::from_secs(10));
        assert!(!cluster.has_response(request_id));
        assert_eq!(cluster.get_map().replica_count, 3);
        assert!(cluster.get_statuses()[&node].map_version < removal_version);
        assert!(cluster.get_host(node).is_handed_over());
        cluster.client.cancel_request(request_id);
        cluster.kill_node(node);
    }
}

#[test]
fn requests_that_a_peer_relays_for_a_removed_node_are_not_refused() {
    let (mut cluster, node) = (start_cluster(4), NodeId(4));
    cluster.execute_control(node, ControlRequest::SetDraining { node, is_draining: true }).unwrap();
    cluster.wait_until(|cluster| cluster.get_map().iter_node_shards(node).count() == 0);
    cluster.wait_until_healthy();
    let leader = cluster.get_leader(ShardId::CONTROL).unwrap();
    let links = [(node, leader), (leader, node)];
    cluster.network.blocked_links.extend(links);
    let request = ControlRequest::SetReplicaCount { replica_count: 3 };
    cluster.execute_control(node, request.clone()).unwrap();

    let removal = RequestBody::Control(ControlRequest::RemoveNode { node });
    let removal_id = cluster.submit_request(leader, OPERATOR, removal);
    for _ in 0..200 {
        cluster.submit_request(node, OPERATOR, RequestBody::Control(request.clone()));
        cluster.run_for(Duration::from_micros(100));
    }
    cluster.wait_for_response(removal_id);
    assert!(cluster.get_map().removed_nodes.contains(&node));
    cluster.run_for(Duration::from_secs(1));
    for (response, _) in cluster.client.take_responses().into_values() {
        assert!(!matches!(response, Response::Refused(_)), "response={response:?}");
    }
}

#[test]
fn a_node_can_restart_with_another_address() {
    let mut cluster = start_cluster(3);
    cluster.crash_node(NodeId(1));
    let mut config = cluster.create_config(NodeId(1));
    config.descriptor.peer_address = "moved".into();
    cluster.start_configured_node(config);
    cluster.wait_until(|cluster| {
        cluster.processes[&NodeId(2)].host.get_peer_address(NodeId(1)) == Some("moved")
    });
}

#[test]
fn an_added_shard_is_usable_from_any_node_once_it_is_returned() {
    let mut cluster = start_cluster(12);
    let request = ControlRequest::AddShard { key: "hub".into(), is_dedicated: true };
    let expected = Ok(Some(ControlResponse::Shard(ShardId(13))));
    assert_eq!(cluster.execute_control(NodeId(1), request.clone()), expected);
    Counter::deploy(&mut cluster, NodeId(7), ShardId(3), ShardId(13))
        .verify_increments(&mut cluster);
    assert_eq!(cluster.execute_control(NodeId(8), request), expected);
}

#[test]
fn a_shard_whose_founder_is_dead_is_created_again_elsewhere() {
    let mut cluster = start_cluster(6);
    cluster.crash_node(NodeId(6));
    let request = ControlRequest::AddShard { key: "hub".into(), is_dedicated: true };
    assert_eq!(
        cluster.execute_control(NodeId(2), request),
        Ok(Some(ControlResponse::Shard(ShardId(8))))
    );
    Counter::deploy(&mut cluster, NodeId(2), ShardId(8), ShardId(8))
        .verify_increments(&mut cluster);
    assert!(!cluster.get_map().shards.contains_key(&ShardId(7)));
}

#[test]
fn a_spawn_is_not_placed_in_a_shard_that_can_still_be_abandoned() {
    let mut cluster = start_cluster(6);
    let node = NodeId(1);
    let module = upload_counter(&mut cluster, node);
    let mut session = Session::open(&mut cluster, node, ShardId(1));
    cluster.crash_node(NodeId(6));
    let request = ControlRequest::AddShard { key: "hub".into(), is_dedicated: true };
    cluster.submit_request(node, OPERATOR, RequestBody::Control(request));
    cluster.wait_until(|cluster| cluster.get_map().shards.contains_key(&ShardId(7)));
    assert!(session.spawn_component(&mut cluster, module, ShardId(7)).is_err());
}

#[test]
fn an_abandoned_shard_leaves_no_replica_on_its_other_founders() {
    let mut cluster = start_cluster(3);
    cluster.crash_node(NodeId(3));
    let request = ControlRequest::AddShard { key: "hub".into(), is_dedicated: true };
    cluster.submit_request(NodeId(1), OPERATOR, RequestBody::Control(request));
    let has_replica = |cluster: &vatwork_sim::cluster::Cluster| {
        let mut replicas = cluster.get_statuses().into_values().flat_map(|status| status.replicas);
        replicas.any(|replica| replica.shard == ShardId(4))
    };
    cluster.wait_until(has_replica);
    cluster.wait_until(|cluster| !has_replica(cluster));
    assert!(!cluster.get_map().shards.contains_key(&ShardId(4)));
}

#[test]
fn the_address_of_a_node_that_has_just_joined_survives_a_power_loss() {
    let mut cluster = start_cluster(3);
    let knows_new_node = |cluster: &Cluster| {
        cluster.processes[&NodeId(1)].host.get_peer_address(NodeId(4)).is_some()
    };
    cluster.start_node(NodeId(4));
    cluster.wait_until(knows_new_node);
    cluster.run_for(Duration::from_millis(10));
    (1..=4).for_each(|node| cluster.crash_node(NodeId(node)));
    cluster.start_node(NodeId(1));
    assert!(knows_new_node(&cluster));
}
