//! Two histories of one group, which forced recoveries have separated.

use vatwork_replication::WaitReason;
use vatwork_types::NodeId;

use crate::harness::*;

fn force_survivor(cluster: &mut Cluster, node: NodeId) {
    cluster.run_for_ms(2000);
    // The oracle follows the newest history, whose terms can equal those of another.
    cluster.groups.get_mut(&SHARD).unwrap().oracle = Default::default();
    let now = cluster.get_time();
    cluster.get_replicator(node).force_sole_voter(now, SHARD).unwrap();
    cluster.run_for_ms(2000);
}

fn start_cluster(node_count: u32, replica_count: u32) -> Cluster {
    let mut cluster = Cluster::start(node_count, replica_count);
    cluster.commit_writes(10);
    cluster.wait_until_converged();
    cluster
}

#[track_caller]
fn assert_fenced(cluster: &Cluster, node: NodeId, expected_last_index: u64) {
    let status = cluster.get_status(node);
    assert!(matches!(status.waiting_for, Some(WaitReason::DivergedHistory { .. })), "{status:?}");
    assert!(status.has_state && status.last_index >= expected_last_index, "{status:?}");
}

#[test]
fn restarted_survivor_is_fenced_by_its_successor_until_its_disk_is_replaced() {
    for (first, second) in [(NODE_2, NODE_3), (NODE_3, NODE_2)] {
        let mut cluster = start_cluster(3, 3);
        cluster.crash_node(NODE_1);
        cluster.crash_node(second);
        force_survivor(&mut cluster, first);
        let last_index = cluster.get_status(first).last_index;
        cluster.crash_node(first);
        cluster.start_node(second);
        force_survivor(&mut cluster, second);
        cluster.commit_writes(10);

        cluster.start_node(first);
        let now = cluster.get_time();
        cluster.get_replicator(first).set_possible_members(now, SHARD, [second].into(), true);
        cluster.run_for_ms(5000);
        assert_fenced(&cluster, first, last_index);
        cluster.commit_writes(10);

        // The fenced replica does not block the recovery of the other history's sole voter.
        cluster.crash_node(second);
        cluster.start_node(second);
        let now = cluster.get_time();
        cluster.get_replicator(second).set_possible_members(now, SHARD, [first].into(), true);
        cluster.commit_writes(10);

        cluster.replace_disk(first, Disk::default());
        cluster.start_all_nodes();
        cluster.wait_until_converged();
    }
}

#[test]
fn one_of_two_grown_histories_is_fenced_and_none_is_deleted() {
    let mut cluster = start_cluster(5, 5);
    for node in [NODE_3, NODE_4, NODE_5] {
        cluster.replace_disk(node, Disk::default());
    }
    let (first_nodes, second_nodes) = ([NODE_1, NODE_3], [NODE_2, NODE_4]);
    for node in first_nodes {
        second_nodes.iter().for_each(|&other| cluster.block_both_ways(node, other));
    }
    force_survivor(&mut cluster, NODE_1);
    force_survivor(&mut cluster, NODE_2);
    cluster.start_node(NODE_3);
    cluster.start_node(NODE_4);
    cluster.run_for_ms(5000);
    assert_eq!(cluster.get_status(NODE_1).voters, first_nodes.into());
    assert_eq!(cluster.get_status(NODE_2).voters, second_nodes.into());
    let last_index = cluster.get_status(NODE_1).last_index;

    cluster.network.blocked_links.clear();
    cluster.run_for_ms(5000);
    first_nodes.iter().for_each(|&node| assert_fenced(&cluster, node, last_index));
    assert_eq!(cluster.get_status(NODE_2).voters, second_nodes.into());
    cluster.commit_writes(10);
}

/// Forces node 3 after nodes 1, 2 and 4 have replaced it. Returns their last index too.
fn start_cluster_with_fenced_voters() -> (Cluster, u64) {
    let mut cluster = start_cluster(4, 3);
    cluster.isolate_node(NODE_3);
    cluster.outdated_nodes.insert(NODE_3);
    cluster.set_target_nodes(SHARD, create_node_set([1, 2, 4]));
    force_survivor(&mut cluster, NODE_3);
    let last_index = cluster.get_status(NODE_1).last_index;

    cluster.network.blocked_links.clear();
    cluster.run_for_ms(5000);
    (cluster, last_index)
}

#[test]
fn fence_survives_a_restart_until_its_replica_is_forced() {
    let (mut cluster, last_index) = start_cluster_with_fenced_voters();
    cluster.crash_node(NODE_3);
    for node in [NODE_1, NODE_2, NODE_4] {
        cluster.crash_node(node);
        cluster.start_node(node);
    }
    cluster.run_for_ms(5000);
    for node in [NODE_1, NODE_2, NODE_4] {
        assert_fenced(&cluster, node, last_index);
    }
    assert_eq!(cluster.iter_ready_leaders(SHARD).count(), 0);

    force_survivor(&mut cluster, NODE_1);
    assert_eq!(Vec::from_iter(cluster.iter_ready_leaders(SHARD)), [NODE_1]);
    cluster.crash_node(NODE_1);
    cluster.start_node(NODE_1);
    cluster.run_for_ms(5000);
    assert_eq!(Vec::from_iter(cluster.iter_ready_leaders(SHARD)), [NODE_1]);
}

#[test]
fn voters_that_replaced_a_forced_survivor_do_not_delete_it() {
    let (cluster, last_index) = start_cluster_with_fenced_voters();
    for node in [NODE_1, NODE_2, NODE_4] {
        assert_fenced(&cluster, node, last_index);
    }
    assert_eq!(Vec::from_iter(cluster.iter_ready_leaders(SHARD)), [NODE_3]);
}

#[test]
fn restarted_survivor_is_fenced_by_the_voters_that_replaced_it() {
    let mut cluster = start_cluster(4, 3);
    cluster.isolate_node(NODE_3);
    cluster.outdated_nodes.insert(NODE_3);
    cluster.set_target_nodes(SHARD, create_node_set([1, 2, 4]));
    force_survivor(&mut cluster, NODE_3);
    let last_index = cluster.get_status(NODE_3).last_index;
    cluster.crash_node(NODE_3);
    cluster.start_node(NODE_3);
    let (now, nodes) = (cluster.get_time(), create_node_set([1, 2, 4]));
    cluster.get_replicator(NODE_3).set_possible_members(now, SHARD, nodes, true);

    cluster.network.blocked_links.clear();
    cluster.run_for_ms(5000);
    assert_fenced(&cluster, NODE_3, last_index);
}

#[test]
fn tombstone_of_a_stopped_survivor_joins_its_successor() {
    let mut cluster = start_cluster(3, 3);
    cluster.crash_node(NODE_1);
    cluster.crash_node(NODE_3);
    cluster.set_target_nodes(SHARD, create_node_set([2]));
    force_survivor(&mut cluster, NODE_2);
    cluster.start_node(NODE_1);
    cluster.wait_until(|cluster| cluster.find_status(NODE_1, SHARD).is_none());
    cluster.crash_node(NODE_2);
    cluster.set_target_nodes(SHARD, create_node_set([1, 3]));
    cluster.isolate_node(NODE_3);
    cluster.start_node(NODE_3);
    force_survivor(&mut cluster, NODE_3);

    cluster.network.blocked_links.clear();
    cluster.commit_writes(10);
    cluster.wait_until_converged();
}

const OLD_VOTERS: [NodeId; 3] = [NODE_1, NODE_2, NODE_4];
const FORCED_VOTERS: [NodeId; 3] = [NODE_3, NODE_5, NodeId(6)];

/// Forces node 3 after `OLD_VOTERS` have replaced it and crashed, and grows its group.
fn start_cluster_with_grown_survivor() -> Cluster {
    let mut cluster = start_cluster(6, 3);
    cluster.crash_node(NODE_3);
    cluster.set_target_nodes(SHARD, OLD_VOTERS.into());
    cluster.run_for_ms(5000);
    assert_eq!(cluster.get_status(NODE_1).voters, OLD_VOTERS.into());
    OLD_VOTERS.iter().for_each(|&node| cluster.crash_node(node));
    cluster.start_node(NODE_3);
    cluster.set_target_nodes(SHARD, FORCED_VOTERS.into());
    force_survivor(&mut cluster, NODE_3);
    cluster.run_for_ms(5000);
    assert_eq!(cluster.get_status(NODE_3).voters, FORCED_VOTERS.into());
    cluster
}

#[test]
fn forced_group_without_a_quorum_fences_the_old_voters() {
    for is_follower_recovering in [false, true] {
        let mut cluster = start_cluster_with_grown_survivor();
        let [_, first_follower, second_follower] = FORCED_VOTERS;
        cluster.crash_node(first_follower);
        cluster.crash_node(second_follower);
        if is_follower_recovering {
            cluster.start_node(first_follower);
        }
        cluster.run_for_ms(10_000);
        OLD_VOTERS.iter().for_each(|&node| cluster.start_node(node));
        cluster.run_for_ms(5000);
        OLD_VOTERS.iter().for_each(|&node| assert_fenced(&cluster, node, 0));

        if !is_follower_recovering {
            cluster.start_node(first_follower);
        }
        cluster.start_node(second_follower);
        cluster.commit_writes(10);
    }
}

fn record_recovery_count(cluster: &mut Cluster, node: NodeId, count: u64) {
    let now = cluster.get_time();
    cluster.get_replicator(node).set_recorded_recovery_count(now, SHARD, count);
}

#[test]
fn recovering_follower_of_a_recorded_history_is_not_fenced_by_the_old_leader() {
    let mut cluster = start_cluster_with_grown_survivor();
    FORCED_VOTERS.iter().for_each(|&node| cluster.crash_node(node));
    cluster.groups.get_mut(&SHARD).unwrap().oracle = Default::default();
    // The old voters lack the record, and invite the follower's node.
    OLD_VOTERS.iter().for_each(|&node| cluster.start_node(node));
    cluster.set_target_nodes(SHARD, create_node_set([1, 2, 4, 3]));
    cluster.run_for_ms(5000);
    cluster.start_node(NODE_3);
    record_recovery_count(&mut cluster, NODE_3, 1);
    cluster.run_for_ms(5000);
    OLD_VOTERS.iter().for_each(|&node| assert_fenced(&cluster, node, 0));
    let reason = cluster.get_status(NODE_3).waiting_for;
    assert!(matches!(reason, Some(WaitReason::RecoveryAnswers { .. })), "{reason:?}");
}

#[test]
fn earlier_survivor_is_fenced_and_kept_after_its_successor_has_left_the_group() {
    for (first, second) in [(NODE_2, NODE_3), (NODE_3, NODE_2)] {
        let mut cluster = start_cluster(5, 3);
        cluster.crash_node(NODE_1);
        cluster.crash_node(second);
        force_survivor(&mut cluster, first);
        let last_index = cluster.get_status(first).last_index;
        cluster.isolate_node(first);
        cluster.outdated_nodes.insert(first);
        cluster.start_node(second);
        record_recovery_count(&mut cluster, second, 1);
        force_survivor(&mut cluster, second);
        cluster.set_target_nodes(SHARD, create_node_set([4, 5]));
        cluster.wait_until(|cluster| cluster.find_status(second, SHARD).is_none());

        cluster.network.blocked_links.clear();
        cluster.set_target_nodes(SHARD, create_node_set([4, 5, first.0]));
        cluster.run_for_ms(5000);
        assert_fenced(&cluster, first, last_index);
    }
}

#[test]
fn late_survivor_of_a_grown_group_is_fenced_by_the_old_voters() {
    let mut cluster = start_cluster_with_grown_survivor();
    FORCED_VOTERS.iter().for_each(|&node| cluster.crash_node(node));
    cluster.groups.get_mut(&SHARD).unwrap().oracle = Default::default();
    OLD_VOTERS.iter().for_each(|&node| cluster.start_node(node));
    cluster.run_for_ms(5000);
    cluster.start_node(NODE_5);
    cluster.start_node(NODE_3);
    cluster.run_for_ms(5000);
    assert_fenced(&cluster, NODE_3, 0);
    cluster.start_node(NodeId(6));
    cluster.run_for_ms(5000);
    assert!(OLD_VOTERS.contains(&cluster.find_leader().unwrap()));
}
