//! Clusters that grow from one node, and changes of the replica count.

use std::{mem, rc::Rc, time::Duration};

use vatwork_host::{Host, StartError};
use vatwork_sim::cluster::{Cluster, Disk, KEY_HOLDER};
use vatwork_types::{
    NodeId, ShardId, TokenId,
    cluster_map::{Grant, TokenRecord},
    control::ControlRequest,
    status::ReplicaRole,
};

use crate::{
    client::Counter,
    setup::{create_cluster, start_cluster},
};

const FOUNDER: NodeId = NodeId(1);

fn set_replica_count(cluster: &mut Cluster, replica_count: u32) {
    cluster.execute_control(FOUNDER, ControlRequest::SetReplicaCount { replica_count }).unwrap();
}

fn wait_for_voter_count(cluster: &mut Cluster, voter_count: usize) {
    cluster.wait_until(|cluster| {
        let statuses = cluster.get_statuses().into_values();
        let replicas = Vec::from_iter(statuses.flat_map(|status| status.replicas));
        let map = cluster.get_map();
        let get_count = |shard| match shard == ShardId::CONTROL && map.nodes.len() >= 5 {
            true => 5,
            false => voter_count,
        };
        cluster.is_healthy()
            && replicas.len() == map.shards.keys().copied().map(get_count).sum::<usize>()
            && replicas.iter().all(|replica| replica.voters.len() == get_count(replica.shard))
    });
}

fn start_founder_with_seeds(cluster: &mut Cluster) {
    let mut config = cluster.create_config(FOUNDER);
    config.seeds = [2, 3].map(|node| (NodeId(node), format!("peer-{node}"))).into();
    cluster.start_configured_node(config);
}

fn grow_cluster(node_count: u32) -> (Cluster, Counter) {
    add_nodes(start_cluster(1), node_count)
}

/// Returns a counter that a client uses through node 2.
fn add_nodes(mut cluster: Cluster, node_count: u32) -> (Cluster, Counter) {
    set_replica_count(&mut cluster, 3);
    cluster.start_node(NodeId(2));
    cluster.admit_second_node();
    wait_for_voter_count(&mut cluster, 2);
    assert_eq!(cluster.get_statuses()[&FOUNDER].under_replicated_shard_count, 2);
    let mut counter = Counter::deploy(&mut cluster, NodeId(2), ShardId(1), ShardId(1));
    (3..=node_count).for_each(|node| cluster.start_node(NodeId(node)));
    counter.submit_increments(&mut cluster, 200, Duration::from_millis(10));
    wait_for_voter_count(&mut cluster, 3);
    assert_eq!(cluster.get_statuses()[&FOUNDER].under_replicated_shard_count, 0);
    (cluster, counter)
}

#[test]
fn groups_of_a_sole_founder_grow_and_survive_the_loss_of_its_disk() {
    // With a spare node, no group has a replica on the founder when it returns.
    for node_count in [3, 4] {
        let (mut cluster, mut counter) = grow_cluster(node_count);
        cluster.kill_node(FOUNDER);
        cluster.disks.remove(&FOUNDER);
        cluster.run_for(Duration::from_secs(60));
        counter.verify_increments(&mut cluster);
        cluster.start_node(FOUNDER);
        cluster.poll_condition(Duration::from_millis(1), |cluster| {
            let replicas = &cluster.get_statuses()[&FOUNDER].replicas;
            assert!(replicas.iter().all(|replica| replica.voters.len() > 1), "{replicas:?}");
            cluster.is_healthy()
        });
        counter.verify_increments(&mut cluster);
    }
}

#[test]
fn empty_sole_founder_waits_for_its_seeds_instead_of_founding_again() {
    let (mut cluster, mut counter) = grow_cluster(3);
    cluster.kill_node(FOUNDER);
    cluster.disks.remove(&FOUNDER);
    cluster.isolate_node(FOUNDER);
    start_founder_with_seeds(&mut cluster);
    cluster.run_for(Duration::from_secs(15));
    assert_eq!(cluster.get_statuses()[&FOUNDER].replicas, []);
    cluster.network.blocked_links.clear();
    wait_for_voter_count(&mut cluster, 3);
    counter.verify_increments(&mut cluster);
}

/// Fails if the founder leads a group alone before the cluster is healthy with 3 voters in each.
fn wait_for_founder_to_rejoin(cluster: &mut Cluster) {
    cluster.poll_condition(Duration::from_millis(1), |cluster| {
        let replicas = &cluster.get_statuses()[&FOUNDER].replicas;
        for replica in replicas.iter().filter(|replica| replica.role == ReplicaRole::Leader) {
            assert!(replica.voters.len() > 1, "{replica:?}");
        }
        cluster.is_healthy() && replicas.iter().all(|replica| replica.voters.len() == 3)
    });
}

/// Grows a cluster, kills its founder, and restores the disk that the founder had when it was alone.
fn roll_back_founder(node_count: u32) -> (Cluster, Counter) {
    let mut cluster = start_cluster(1);
    cluster.run_for(Duration::from_secs(3));
    let old_disk = cluster.disks[&FOUNDER].clone_durable();
    let (mut cluster, mut counter) = add_nodes(cluster, node_count);
    cluster.kill_node(FOUNDER);
    cluster.disks.insert(FOUNDER, old_disk);
    cluster.run_for(Duration::from_secs(60));
    counter.verify_increments(&mut cluster);
    (cluster, counter)
}

#[test]
fn sole_founder_with_a_disk_from_before_the_growth_catches_up() {
    for node_count in [3, 4] {
        let (mut cluster, mut counter) = roll_back_founder(node_count);
        cluster.start_node(FOUNDER);
        wait_for_founder_to_rejoin(&mut cluster);
        cluster.kill_node(NodeId(3));
        counter.verify_increments(&mut cluster);
    }
}

#[test]
fn isolated_sole_founder_with_an_old_disk_waits_for_its_seeds() {
    let (mut cluster, mut counter) = roll_back_founder(3);
    cluster.isolate_node(FOUNDER);
    start_founder_with_seeds(&mut cluster);
    cluster.run_for(Duration::from_secs(15));
    for replica in &cluster.get_statuses()[&FOUNDER].replicas {
        assert!(
            replica.role != ReplicaRole::Leader && replica.waiting_for.is_some(),
            "{replica:?}"
        );
    }
    cluster.network.blocked_links.clear();
    wait_for_founder_to_rejoin(&mut cluster);
    counter.verify_increments(&mut cluster);
}

#[test]
fn founder_that_has_run_alone_on_old_files_stops_when_the_real_cluster_reaches_it() {
    for is_disk_empty in [false, true] {
        let (mut cluster, mut counter) = roll_back_founder(3);
        if is_disk_empty {
            cluster.has_bootstrap_permit = true;
            cluster.disks.remove(&FOUNDER);
        }
        // The founder's second history is exempt from the comparison with the real one.
        let commit_log = mem::take(&mut cluster.commit_log);
        for shard in commit_log.lock().iter_shards() {
            cluster.commit_log.lock().accept_data_loss(shard);
        }
        cluster.isolate_node(FOUNDER);
        cluster.start_node(FOUNDER);
        cluster.commit_log = commit_log;
        cluster.run_for(Duration::from_secs(5));
        // The fork issues more maps than the real cluster has. It knows only the token from before the growth.
        let real_token = cluster.client.operator_token.take();
        for index in 100..200 {
            let (label, grant) = (format!("token-{index}"), Grant::Viewer);
            let record = TokenRecord { label, secret_hash: [index; 32], grant };
            let (token, client) = (TokenId(index.into()), Default::default());
            cluster
                .execute_control(
                    FOUNDER,
                    ControlRequest::PutToken { token, record, client, lifetime_ms: None },
                )
                .unwrap();
        }
        cluster.client.operator_token = real_token;
        let forked_map_version = cluster.get_statuses()[&FOUNDER].map_version;

        cluster.network.blocked_links.clear();
        cluster.run_for(Duration::from_secs(5));
        counter.verify_increments(&mut cluster);
        assert!(cluster.get_host(FOUNDER).is_handed_over());
        assert_eq!(cluster.get_statuses()[&FOUNDER].map_version, forked_map_version);
        let (engine, now) = (cluster.processes[&FOUNDER].engine.clone(), cluster.get_now(FOUNDER));
        cluster.crash_node(FOUNDER);
        let stores = cluster.disks.remove(&FOUNDER).unwrap().into();
        let result = Host::new(cluster.create_config(FOUNDER), stores, engine, now);
        assert!(matches!(result, Err(StartError::ForkedStore)));

        cluster.start_node(FOUNDER);
        wait_for_voter_count(&mut cluster, 3);
        counter.verify_increments(&mut cluster);
    }
}

#[test]
fn image_from_any_time_of_the_growth_does_not_serve_a_token_of_the_grown_cluster() {
    let mut cluster = start_cluster(1);
    set_replica_count(&mut cluster, 3);
    cluster.start_node(NodeId(2));
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.get_map().nodes.len(), 1);
    let reasons = &cluster.get_statuses()[&NodeId(2)].unready_reasons;
    assert!(reasons.concat().contains("cluster grow"), "{reasons:?}");

    let mut images = vec![cluster.disks[&FOUNDER].clone_durable()];
    cluster.execute_control_as(KEY_HOLDER, FOUNDER, ControlRequest::AdmitSecondNode).unwrap();
    images.push(cluster.disks[&FOUNDER].clone_durable());
    let record = TokenRecord { label: "new".into(), secret_hash: [1; 32], grant: Grant::Operator };
    let request = ControlRequest::PutToken {
        token: TokenId(70),
        record,
        client: Default::default(),
        lifetime_ms: None,
    };
    cluster.execute_control_as(KEY_HOLDER, FOUNDER, request).unwrap();
    images.push(cluster.disks[&FOUNDER].clone_durable());
    wait_for_voter_count(&mut cluster, 2);
    let valid_tokens = cluster.get_map().tokens.clone();
    assert!(valid_tokens.keys().eq([&TokenId(70)]), "{valid_tokens:?}");

    for image in images {
        let mut fork = create_cluster(1, |_| {}, |engine| Rc::new(engine));
        (0..=1).for_each(|shard| fork.commit_log.lock().accept_data_loss(ShardId(shard)));
        fork.disks.insert(FOUNDER, image);
        fork.start_node(FOUNDER);
        fork.run_for(Duration::from_secs(15));
        let replicas = &fork.get_statuses()[&FOUNDER].replicas;
        let is_leader = replicas.iter().any(|replica| replica.role == ReplicaRole::Leader);
        assert!(!is_leader || !fork.get_map().tokens.contains_key(&TokenId(70)), "{replicas:?}");
    }
}

#[test]
fn sole_founder_that_restarts_before_its_seeds_have_joined_serves_once_they_start() {
    let mut cluster = start_cluster(1);
    set_replica_count(&mut cluster, 3);
    cluster.kill_node(FOUNDER);
    start_founder_with_seeds(&mut cluster);
    cluster.run_for(Duration::from_secs(5));
    [2, 3].into_iter().for_each(|node| cluster.start_node(NodeId(node)));
    cluster.admit_second_node();
    wait_for_voter_count(&mut cluster, 3);
}

#[test]
fn disk_from_before_a_higher_replica_count_catches_up() {
    let mut cluster = start_cluster(3);
    set_replica_count(&mut cluster, 1);
    wait_for_voter_count(&mut cluster, 1);
    cluster.run_for(Duration::from_secs(3));
    assert_ne!(cluster.get_statuses()[&FOUNDER].replicas, []);
    let old_disk = cluster.disks[&FOUNDER].clone_durable();
    set_replica_count(&mut cluster, 3);
    wait_for_voter_count(&mut cluster, 3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(2), ShardId(1), ShardId(2));
    cluster.kill_node(FOUNDER);
    cluster.disks.insert(FOUNDER, old_disk);
    cluster.start_node(FOUNDER);
    wait_for_founder_to_rejoin(&mut cluster);
    counter.verify_increments(&mut cluster);
}

/// Stops all nodes, and starts only `peer` and the founder on `old_disk`, before the others.
fn restart_with_old_founder_disk(cluster: &mut Cluster, old_disk: Disk, peer: NodeId) {
    let nodes = Vec::from_iter(cluster.get_map().nodes.keys().copied());
    Vec::from_iter(cluster.processes.keys().copied())
        .into_iter()
        .for_each(|node| cluster.kill_node(node));
    cluster.disks.insert(FOUNDER, old_disk);
    start_founder_with_seeds(cluster);
    cluster.start_node(peer);
    cluster.run_for(Duration::from_secs(5));
    for replica in &cluster.get_statuses()[&FOUNDER].replicas {
        assert_ne!(replica.role, ReplicaRole::Leader, "{replica:?}");
    }
    for node in nodes.into_iter().filter(|node| ![FOUNDER, peer].contains(node)) {
        cluster.start_node(node);
    }
    wait_for_voter_count(cluster, 3);
}

#[test]
fn sole_founder_with_an_old_disk_does_not_trust_the_placements_of_a_lagging_peer() {
    let mut cluster = start_cluster(1);
    for index in 0..4 {
        let request = ControlRequest::AddShard { key: index.to_string(), is_dedicated: false };
        cluster.execute_control(FOUNDER, request).unwrap();
    }
    set_replica_count(&mut cluster, 3);
    cluster.run_for(Duration::from_secs(3));
    let old_disk = cluster.disks[&FOUNDER].clone_durable();
    let lagging_peer = NodeId(2);
    cluster.start_node(lagging_peer);
    cluster.admit_second_node();
    (3..=4).for_each(|node| cluster.start_node(NodeId(node)));
    cluster.poll_condition(Duration::from_millis(1), |cluster| {
        cluster.processes[&lagging_peer].map.as_ref().is_some_and(|map| map.nodes.len() == 4)
    });
    cluster.isolate_node(lagging_peer);
    let map = cluster.processes[&lagging_peer].map.clone().unwrap();
    assert!(map.shards.values().any(|placement| placement.iter_nodes().eq([FOUNDER])));
    cluster.run_for(Duration::from_secs(90));
    cluster.kill_node(lagging_peer);
    cluster.network.blocked_links.clear();
    restart_with_old_founder_disk(&mut cluster, old_disk, lagging_peer);
}

#[test]
fn disk_from_before_a_higher_replica_count_waits_after_an_immediate_stop_of_all_nodes() {
    let mut cluster = start_cluster(3);
    set_replica_count(&mut cluster, 1);
    wait_for_voter_count(&mut cluster, 1);
    cluster.run_for(Duration::from_secs(3));
    let old_disk = cluster.disks[&FOUNDER].clone_durable();
    set_replica_count(&mut cluster, 3);
    wait_for_voter_count(&mut cluster, 3);
    restart_with_old_founder_disk(&mut cluster, old_disk, NodeId(2));
}

#[test]
fn replica_count_rises_and_falls_under_load() {
    let mut cluster = start_cluster(6);
    let mut counter = Counter::deploy(&mut cluster, NodeId(6), ShardId(1), ShardId(4));
    for replica_count in [5, 1, 2, 3] {
        set_replica_count(&mut cluster, replica_count);
        counter.submit_increments(&mut cluster, 500, Duration::from_millis(10));
        wait_for_voter_count(&mut cluster, replica_count as usize);
        let latencies = counter.verify_increments(&mut cluster);
        assert!(latencies.last() < Some(&Duration::from_secs(1)), "replica_count={replica_count}");
    }
}

#[test]
fn lower_count_drops_the_replicas_of_a_dead_node_first() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, FOUNDER, ShardId(1), ShardId(2));
    cluster.kill_node(NodeId(2));
    cluster.wait_until(|cluster| cluster.get_map().down_nodes.contains(&NodeId(2)));
    set_replica_count(&mut cluster, 1);
    wait_for_voter_count(&mut cluster, 1);
    counter.verify_increments(&mut cluster);
}

fn assert_node_never_leads(cluster: &mut Cluster, node: NodeId) {
    for _ in 0..150 {
        cluster.run_for(Duration::from_millis(100));
        for replica in &cluster.get_statuses()[&node].replicas {
            assert_ne!(replica.role, ReplicaRole::Leader, "{replica:?}");
        }
    }
}

#[test]
fn isolated_disk_from_before_a_higher_replica_count_does_not_lead() {
    let mut cluster = start_cluster(3);
    set_replica_count(&mut cluster, 1);
    wait_for_voter_count(&mut cluster, 1);
    cluster.run_for(Duration::from_secs(3));
    let old_disk = cluster.disks[&FOUNDER].clone_durable();
    set_replica_count(&mut cluster, 3);
    wait_for_voter_count(&mut cluster, 3);
    cluster.kill_node(FOUNDER);
    cluster.disks.insert(FOUNDER, old_disk);
    cluster.isolate_node(FOUNDER);
    cluster.start_node(FOUNDER);
    assert_node_never_leads(&mut cluster, FOUNDER);
    cluster.network.blocked_links.clear();
    wait_for_founder_to_rejoin(&mut cluster);
}

#[test]
fn isolated_copy_of_a_sole_founder_without_seeds_does_not_lead() {
    for is_disk_empty in [false, true] {
        let (mut cluster, mut counter) = roll_back_founder(3);
        if is_disk_empty {
            cluster.disks.remove(&FOUNDER);
        }
        cluster.isolate_node(FOUNDER);
        let mut config = cluster.create_config(FOUNDER);
        config.is_disk_copied = !is_disk_empty;
        cluster.start_configured_node(config);
        assert_node_never_leads(&mut cluster, FOUNDER);
        cluster.network.blocked_links.clear();
        wait_for_founder_to_rejoin(&mut cluster);
        counter.verify_increments(&mut cluster);
    }
}

#[test]
fn reinstalled_founders_wait_for_the_grown_cluster_and_rejoin_it() {
    let mut cluster = start_cluster(3);
    (4..=6).for_each(|node| cluster.start_node(NodeId(node)));
    cluster.run_for(Duration::from_secs(30));
    let mut counter = Counter::deploy(&mut cluster, NodeId(4), ShardId(1), ShardId(2));
    for founder in (1..=3).map(NodeId) {
        cluster.kill_node(founder);
        cluster.disks.remove(&founder);
        cluster.run_for(Duration::from_secs(90));
        let links = (4..=6).map(NodeId).flat_map(|peer| [(founder, peer), (peer, founder)]);
        cluster.network.blocked_links.extend(links);
    }
    (1..=3).for_each(|node| cluster.start_node(NodeId(node)));
    assert_node_never_leads(&mut cluster, FOUNDER);
    cluster.network.blocked_links.clear();
    cluster.wait_until(|cluster| cluster.get_map().down_nodes.is_empty() && cluster.is_healthy());
    counter.verify_increments(&mut cluster);
}
