//! Forced recoveries while lost nodes return and remaining ones fail. The simulator's commit log
//! asserts throughout that no history commits after a later one has begun.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use rand::{Rng, seq::IteratorRandom};
use vatwork_host::HostConfig;
use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_types::{
    NodeId, ShardId,
    control::ControlRequest,
    recovery::{LEASE_DURATION, LEASE_WAIT_DURATION},
    request::Response,
};

use crate::{
    client::Counter,
    forced_recovery::{assert_refused, create_nodes},
    leases::partition_nodes,
    setup::{create_cluster, start_cluster, start_configured_cluster},
};

const SHARD: ShardId = ShardId(2);

fn set_paused(cluster: &mut Cluster, nodes: &BTreeSet<NodeId>, is_paused: bool) {
    nodes.iter().for_each(|node| cluster.processes.get_mut(node).unwrap().is_paused = is_paused);
}

/// The counter has a total of 1, which every replica has.
fn deploy_counter(cluster: &mut Cluster, node: NodeId) -> Counter {
    let mut counter = Counter::deploy(cluster, node, SHARD, SHARD);
    counter.verify_increments(cluster);
    cluster.run_for(Duration::from_secs(3));
    counter
}

fn start_with_five_replicas(node_count: u32) -> Cluster {
    start_configured_cluster(node_count, |config| config.bootstrap.replica_count = 5)
}

/// Sends an increment to the lost `node` in the counter's old session, and others to `survivor`.
#[track_caller]
fn assert_one_history(
    cluster: &mut Cluster,
    counter: &mut Counter,
    node: NodeId,
    survivor: NodeId,
) {
    let request_id = counter.submit_untracked_increment(cluster, node);
    counter.reopen_session(cluster, survivor);
    counter.verify_increments(cluster);
    cluster.run_for(2 * LEASE_DURATION);
    cluster.network.blocked_links.clear();
    counter.submit_increments(cluster, 20, Duration::from_millis(500));
    counter.verify_increments(cluster);
    if cluster.has_response(request_id) {
        let response = cluster.wait_for_response(request_id).0;
        assert!(matches!(response, Response::Refused(_)), "response={response:?}");
    }
}

#[test]
fn cut_off_majority_acknowledges_nothing_after_the_recovery() {
    let mut cluster = start_cluster(6);
    let mut counter = deploy_counter(&mut cluster, NodeId(4));
    partition_nodes(&mut cluster, [4, 5]);
    cluster.run_for(Duration::from_secs(2));
    let plan = cluster.recover_cluster(NodeId(1), &create_nodes([4, 5])).unwrap();
    assert!(!plan.has_lost_lease_quorum && !plan.has_lost_control_quorum());
    assert_one_history(&mut cluster, &mut counter, NodeId(4), NodeId(6));
    assert!(cluster.get_statuses()[&NodeId(4)].is_shutting_down);
}

/// The four nodes are a majority of the shard, but not of the control group, or of the eight or six nodes after the change.
#[test]
fn cut_off_lease_quorum_is_reported_after_a_node_is_added_or_removed() {
    for is_added in [true, false] {
        let (mut cluster, node) = (start_cluster(7), NodeId(1));
        let (cut_off_nodes, spare_node) = (create_nodes([3, 5, 6, 7]), NodeId(7));
        let request = ControlRequest::SetDraining { node: spare_node, is_draining: true };
        cluster.execute_control(node, request).unwrap();
        cluster.wait_until(|cluster| cluster.get_map().iter_node_shards(spare_node).count() == 0);
        let mut counter = deploy_counter(&mut cluster, NodeId(5));
        partition_nodes(&mut cluster, [3, 5, 6, 7]);
        if is_added {
            cluster.start_node(NodeId(8));
            partition_nodes(&mut cluster, [3, 5, 6, 7]);
        } else {
            cluster.execute_control(node, ControlRequest::RemoveNode { node: spare_node }).unwrap();
        }
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(cluster.get_map().nodes.len(), if is_added { 8 } else { 6 });

        let plan = cluster.preview_recovery(node, &cut_off_nodes).unwrap();
        assert!(plan.has_lost_lease_quorum, "is_added={is_added}");
        if is_added {
            let result = cluster.preview_recovery(node, &create_nodes([3, 5, 6]));
            assert_refused(result, "needs its confirmation");
        }
        cluster.run_for(LEASE_WAIT_DURATION);
        counter.verify_increments(&mut cluster);
        cluster.network.blocked_links.clear();
        cluster.wait_until(|cluster| cluster.get_map().former_lease_groups.is_empty());
    }
}

#[test]
fn paused_or_stopped_lease_quorum_acknowledges_nothing_when_it_returns() {
    for is_paused in [true, false] {
        let (mut cluster, lost_nodes) = (start_cluster(3), create_nodes([1, 2]));
        let mut counter = deploy_counter(&mut cluster, NodeId(2));
        match is_paused {
            true => set_paused(&mut cluster, &lost_nodes, true),
            false => lost_nodes.iter().for_each(|&node| cluster.crash_node(node)),
        }
        partition_nodes(&mut cluster, [3]);
        cluster.run_for(Duration::from_secs(2));
        assert!(cluster.recover_cluster(NodeId(3), &lost_nodes).unwrap().has_lost_lease_quorum);
        match is_paused {
            true => set_paused(&mut cluster, &lost_nodes, false),
            false => lost_nodes.iter().for_each(|&node| cluster.start_node(node)),
        }
        // The lost nodes know only the revoked token.
        let token = cluster.client.operator_token.take();
        let request_id = counter.submit_untracked_increment(&mut cluster, NodeId(2));
        cluster.run_for(LEASE_DURATION);
        assert!(!cluster.has_response(request_id), "is_paused={is_paused}");
        cluster.client.cancel_request(request_id);
        cluster.client.operator_token = token;
        assert_one_history(&mut cluster, &mut counter, NodeId(2), NodeId(3));
    }
}

#[test]
fn voters_that_had_replaced_the_survivor_acknowledge_nothing_when_they_restart() {
    let (mut cluster, survivor) = (start_cluster(9), NodeId(4));
    let mut counter = deploy_counter(&mut cluster, NodeId(1));
    cluster.crash_node(survivor);
    cluster.run_for(Duration::from_secs(40));
    let old_voters = cluster.get_map().shards[&SHARD].replicas.clone();
    assert!(!old_voters.contains(&survivor));
    old_voters.iter().for_each(|&node| cluster.crash_node(node));
    cluster.start_node(survivor);
    cluster.run_for(Duration::from_secs(2));
    let node = *cluster.processes.keys().last().unwrap();
    cluster.recover_cluster(node, &old_voters).unwrap();
    partition_nodes(&mut cluster, old_voters.iter().map(|node| node.0));
    old_voters.iter().for_each(|&node| cluster.start_node(node));
    assert_one_history(&mut cluster, &mut counter, *old_voters.first().unwrap(), survivor);
}

#[test]
fn newest_of_two_remaining_logs_is_chosen_through_any_node() {
    for node in [NodeId(4), NodeId(5)] {
        let (mut cluster, lost_nodes) = (start_with_five_replicas(5), create_nodes(1..=3));
        let mut counter = deploy_counter(&mut cluster, NodeId(1));
        cluster.isolate_node(NodeId(5));
        counter.verify_increments(&mut cluster);
        cluster.run_for(Duration::from_secs(1));
        lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
        cluster.run_for(Duration::from_secs(2));
        assert_refused(cluster.recover_cluster(node, &lost_nodes), "does not answer");
        cluster.network.blocked_links.clear();
        let plan = cluster.recover_cluster(node, &lost_nodes).unwrap();
        assert_eq!(plan.shards[&SHARD].survivor, NodeId(4));
        counter.reopen_session(&mut cluster, node);
        counter.verify_increments(&mut cluster);
    }
}

/// Nodes 1 to 5 have the control group, and nodes 6 to 10 have the shard.
#[test]
fn chosen_survivor_that_is_paused_and_declared_lost_never_serves() {
    let (mut cluster, node) = (start_with_five_replicas(10), NodeId(1));
    let mut counter = deploy_counter(&mut cluster, node);
    let mut lost_nodes = create_nodes(6..=8);
    lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(Duration::from_secs(2));
    cluster.advance_recovery(node, &lost_nodes).unwrap();
    cluster
        .poll_condition(Duration::from_micros(200), |cluster| !cluster.get_map().is_frozen(SHARD));
    let (first_survivor, _) = cluster.get_map().pending_recoveries[&SHARD].survivor.unwrap();
    // Its input has the map that names it.
    set_paused(&mut cluster, &[first_survivor].into(), true);
    cluster.run_for(Duration::from_secs(5));
    cluster.isolate_node(first_survivor);
    assert_refused(cluster.recover_cluster(node, &lost_nodes), "does not answer");

    lost_nodes.insert(first_survivor);
    cluster.recover_cluster(node, &lost_nodes).unwrap();
    set_paused(&mut cluster, &[first_survivor].into(), false);
    assert_one_history(&mut cluster, &mut counter, first_survivor, node);
}

#[test]
fn survivors_that_declare_each_other_lost_share_no_token_and_no_packet() {
    let mut cluster = start_with_five_replicas(5);
    deploy_counter(&mut cluster, NodeId(1));
    (3..=5).for_each(|node| cluster.crash_node(NodeId(node)));
    partition_nodes(&mut cluster, [1]);
    cluster.run_for(Duration::from_secs(2));
    (0..=5).for_each(|shard| cluster.commit_log.lock().accept_data_loss(ShardId(shard)));
    for (node, other) in [(1, 2), (2, 1)] {
        cluster.client.operator_token = None;
        cluster.recover_cluster(NodeId(node), &create_nodes([other, 3, 4, 5])).unwrap();
    }
    cluster.network.blocked_links.clear();
    // A new node knows the addresses of both.
    cluster.start_node(NodeId(6));
    cluster.run_for(LEASE_WAIT_DURATION);
    for node in create_nodes([1, 2]) {
        let map = cluster.processes[&node].map.as_ref().unwrap();
        assert!(map.revoked_tokens.contains(&OPERATOR.token) && !map.removed_nodes.contains(&node));
        assert!(!cluster.get_statuses()[&node].is_shutting_down);
    }
}

#[test]
fn nodes_that_only_lost_commits_had_added_join_again_without_their_shard() {
    let mut cluster = start_cluster(3);
    let mut counter = deploy_counter(&mut cluster, NodeId(3));
    cluster.crash_node(NodeId(3));
    (4..=5).for_each(|node| cluster.start_node(NodeId(node)));
    cluster.run_for(Duration::from_secs(3));
    let request = ControlRequest::AddShard { key: "key".into(), is_dedicated: false };
    cluster.execute_control(NodeId(1), request).unwrap();
    let lost_shard = ShardId(4);
    assert!(cluster.get_map().shards[&lost_shard].replicas.is_superset(&create_nodes([4, 5])));
    Counter::deploy(&mut cluster, NodeId(1), ShardId(1), lost_shard)
        .verify_increments(&mut cluster);
    [1, 2, 4, 5].into_iter().for_each(|node| cluster.crash_node(NodeId(node)));
    cluster.start_node(NodeId(3));
    cluster.recover_cluster(NodeId(3), &create_nodes([1, 2])).unwrap();
    (4..=5).for_each(|node| cluster.start_node(NodeId(node)));
    cluster.admit_second_node();
    counter.reopen_session(&mut cluster, NodeId(3));
    counter.submit_increments(&mut cluster, 20, Duration::from_millis(500));
    counter.verify_increments(&mut cluster);
    cluster.wait_until_healthy();

    assert!(!cluster.get_map().shards.contains_key(&lost_shard));
    let replicas = cluster.get_statuses().remove(&NodeId(4)).unwrap().replicas;
    let replica = replicas.iter().find(|replica| replica.shard == lost_shard).unwrap();
    assert!(replica.last_index > 0 && replica.statistics.is_none(), "replica={replica:?}");
}

#[test]
fn node_that_waits_to_join_does_so_after_the_recovery() {
    let (mut cluster, lost_nodes) = (start_cluster(3), create_nodes([1, 2]));
    lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.start_node(NodeId(4));
    cluster.run_for(Duration::from_secs(5));
    cluster.recover_cluster(NodeId(3), &lost_nodes).unwrap();
    cluster.wait_until(|cluster| {
        cluster.is_healthy() && cluster.get_map().shards[&SHARD].replicas == create_nodes([3, 4])
    });
}

#[test]
fn recovery_is_unfinished_while_the_control_leader_cannot_hear_the_survivor() {
    let (mut cluster, node, lost_nodes) = (start_cluster(6), NodeId(2), create_nodes([4, 5]));
    let mut counter = deploy_counter(&mut cluster, node);
    cluster
        .network
        .blocked_links
        .insert((NodeId(6), cluster.get_leader(ShardId::CONTROL).unwrap()));
    lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(Duration::from_secs(4));
    cluster.advance_recovery(node, &lost_nodes).unwrap();
    cluster.run_for(2 * LEASE_WAIT_DURATION);
    let plan = cluster.preview_recovery(node, &lost_nodes).unwrap();
    assert!(!plan.is_complete() && !plan.needs_start, "plan={plan:?}");

    cluster.network.blocked_links.clear();
    counter.reopen_session(&mut cluster, node);
    counter.verify_increments(&mut cluster);
}

/// Each round interrupts the command, and cuts the power of a remaining node at a random moment.
#[test]
fn repeated_command_finishes_despite_power_losses_at_any_step() {
    for round in 0..8 {
        let mut cluster = start_with_five_replicas(10);
        let mut counter = deploy_counter(&mut cluster, NodeId(1));
        let lost_nodes = create_nodes(if round % 2 == 0 { [6, 7, 8] } else { [2, 3, 4] });
        lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
        cluster.run_for(Duration::from_millis(2000 + 37 * round));
        for _ in 0..=round % 4 {
            let node = *cluster.processes.keys().choose(&mut cluster.random).unwrap();
            let _ = cluster.advance_recovery(node, &lost_nodes);
            let start_ms = if cluster.random.random() { 0 } else { 30_000 };
            let delay = Duration::from_millis(start_ms + cluster.random.random_range(0..1200));
            cluster.run_for(delay);
            let nodes = if round % 2 == 0 { [1, 9, 10] } else { [1, 5, 5] };
            let node = NodeId(nodes[cluster.random.random_range(0..3)]);
            cluster.crash_node(node);
            cluster.start_node(node);
            cluster.run_for(Duration::from_secs(2));
        }
        cluster.recover_cluster(NodeId(10), &lost_nodes).unwrap();
        counter.reopen_session(&mut cluster, NodeId(10));
        counter.verify_increments(&mut cluster);
        cluster.wait_until_healthy();
    }
}

#[test]
fn recovery_includes_a_shard_whose_wiped_founders_begin_to_bootstrap_it() {
    // The delay varies the phase between the workers' summaries and the surveys.
    for (node, delay_ms) in (1..=3).cycle().map(NodeId).zip((0..150).step_by(10)) {
        let mut cluster = create_cluster(3, |_| {}, |engine| Rc::new(engine));
        cluster.poll_condition(Duration::from_millis(1), |cluster| {
            cluster.processes.values().all(|process| process.host.is_ready())
        });
        assert!(cluster.get_map().shards.values().any(|placement| placement.is_forming()));
        for wiped_node in create_nodes([1, 2]) {
            cluster.kill_node(wiped_node);
            cluster.disks.remove(&wiped_node);
        }
        for wiped_node in create_nodes([1, 2]) {
            cluster.run_for(Duration::from_millis(delay_ms));
            let config = HostConfig { worker_count: 2, ..cluster.create_config(wiped_node) };
            cluster.start_configured_node(config);
        }
        cluster.run_for(Duration::from_secs(4));
        cluster.recover_cluster(node, &BTreeSet::new()).unwrap();
        cluster.wait_until_healthy();
    }
}
