//! Forced recoveries of one group. The host keeps lost nodes away, and numbers the histories.

use bytes::Bytes;
use vatwork_replication::{FROZEN_HISTORY_NUMBER, WaitReason};
use vatwork_storage::{LogRecord, LogStore};
use vatwork_types::NodeId;

use crate::harness::*;

fn set_min_history_number(cluster: &mut Cluster, nodes: &[NodeId], number: u64) {
    let now = cluster.get_time();
    for &node in nodes {
        cluster.get_replicator(node).set_min_history_number(now, SHARD, number);
    }
}

fn force_survivor(cluster: &mut Cluster, node: NodeId, number: u64) {
    cluster.run_for_ms(2000);
    // The oracle follows the newest history.
    cluster.groups.get_mut(&SHARD).unwrap().oracle = Default::default();
    let now = cluster.get_time();
    cluster.get_replicator(node).force_sole_voter(now, SHARD, number).unwrap();
    cluster.run_for_ms(2000);
}

fn start_cluster(node_count: u32, replica_count: u32) -> Cluster {
    let mut cluster = Cluster::start(node_count, replica_count);
    cluster.commit_writes(10);
    cluster.wait_until_converged();
    cluster
}

#[test]
fn frozen_replica_appends_nothing_and_a_frozen_majority_has_no_leader() {
    let mut cluster = start_cluster(3, 3);
    let last_index = cluster.get_status(NODE_3).last_index;
    set_min_history_number(&mut cluster, &[NODE_3], FROZEN_HISTORY_NUMBER);
    cluster.commit_writes(10);
    assert_eq!(cluster.get_status(NODE_3).last_index, last_index);

    set_min_history_number(&mut cluster, &[NODE_1], FROZEN_HISTORY_NUMBER);
    cluster.run_for_ms(5000);
    assert_eq!(cluster.iter_ready_leaders(SHARD).count(), 0);
    assert_eq!(cluster.get_status(NODE_1).waiting_for, Some(WaitReason::ForcedRecovery));
}

#[test]
fn replicas_that_were_not_chosen_elect_no_leader_and_join_the_survivor() {
    let mut cluster = start_cluster(3, 3);
    set_min_history_number(&mut cluster, &[NODE_1, NODE_2, NODE_3], 1);
    cluster.isolate_node(NODE_3);
    force_survivor(&mut cluster, NODE_3, 1);
    assert_eq!(Vec::from_iter(cluster.iter_ready_leaders(SHARD)), [NODE_3]);

    cluster.network.blocked_links.clear();
    cluster.commit_writes(10);
    cluster.wait_until_converged();
    // A repeated command starts no further history.
    let (now, term) = (cluster.get_time(), cluster.get_status(NODE_3).term);
    cluster.get_replicator(NODE_3).force_sole_voter(now, SHARD, 1).unwrap();
    assert_eq!(cluster.get_status(NODE_3).term, term);
}

#[test]
fn tombstone_of_a_lost_survivor_joins_its_successor() {
    let mut cluster = start_cluster(3, 3);
    cluster.crash_node(NODE_1);
    cluster.crash_node(NODE_3);
    cluster.set_target_nodes(SHARD, create_node_set([2]));
    force_survivor(&mut cluster, NODE_2, 1);
    cluster.start_node(NODE_1);
    cluster.wait_until(|cluster| cluster.find_status(NODE_1, SHARD).is_none());
    cluster.crash_node(NODE_2);
    cluster.set_target_nodes(SHARD, create_node_set([1, 3]));
    cluster.isolate_node(NODE_3);
    cluster.start_node(NODE_3);
    force_survivor(&mut cluster, NODE_3, 2);

    cluster.network.blocked_links.clear();
    cluster.commit_writes(10);
    cluster.wait_until_converged();
}

#[test]
fn voters_that_had_replaced_the_survivor_do_not_delete_it() {
    let mut cluster = start_cluster(4, 3);
    cluster.isolate_node(NODE_3);
    cluster.outdated_nodes.insert(NODE_3);
    cluster.set_target_nodes(SHARD, create_node_set([1, 2, 4]));
    cluster.run_for_ms(5000);
    set_min_history_number(&mut cluster, &[NODE_1, NODE_2, NODE_3, NODE_4], 1);
    force_survivor(&mut cluster, NODE_3, 1);
    cluster.network.blocked_links.clear();
    cluster.run_for_ms(5000);
    assert_eq!(Vec::from_iter(cluster.iter_ready_leaders(SHARD)), [NODE_3]);
    assert_eq!(cluster.get_status(NODE_3).voters, create_node_set(1..=3));
}

#[test]
fn majority_that_restarts_its_recovery_waits_for_the_third_voter() {
    let mut cluster = start_cluster(3, 3);
    cluster.isolate_node(NODE_3);
    let now = cluster.get_time();
    [NODE_1, NODE_2]
        .into_iter()
        .for_each(|node| cluster.get_replicator(node).restart_recoveries(now));
    cluster.run_for_ms(5000);
    assert_eq!(cluster.iter_ready_leaders(SHARD).count(), 0);

    cluster.network.blocked_links.clear();
    cluster.commit_writes(10);
    cluster.wait_until_converged();
}

#[test]
fn replica_that_release_0_3_has_fenced_keeps_its_data_and_takes_no_part() {
    let mut cluster = start_cluster(4, 3);
    cluster.crash_node(NODE_3);
    let log = cluster.get_node(NODE_3).disk.log.clone();
    let (key, value) = (format!("replica_fence/{}", SHARD.0), Bytes::from_static(&[0, 0, 0, 1]));
    log.submit_batch(vec![LogRecord::SetMetadata { key, value }]);
    log.sync_all();
    let stored_replica = log.load_replica(SHARD);
    cluster.start_node(NODE_3);
    cluster.set_target_nodes(SHARD, create_node_set([1, 2, 4]));
    cluster.commit_writes(10);
    cluster.run_for_ms(15_000);

    assert_eq!(cluster.get_status(NODE_3).waiting_for, Some(WaitReason::FencedHistory));
    assert_eq!(cluster.get_node(NODE_3).disk.log.load_replica(SHARD), stored_replica);
}
