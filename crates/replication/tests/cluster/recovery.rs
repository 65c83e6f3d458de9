//! Restarts with empty and rolled-back disks, and the operator's overrides.

use vatwork_replication::WaitReason;

use crate::harness::*;

/// Commits writes on nodes 1 and 2 only, then cuts off node 1 and restarts node 2 on the disk that
/// `get_disk` returned beforehand. Plain Raft would let nodes 2 and 3 discard those writes.
fn lose_acknowledged_writes(get_disk: impl FnOnce(&Disk) -> Disk) -> Cluster {
    let mut cluster = Cluster::start(3, 3);
    let disk = get_disk(&cluster.get_node(NODE_2).disk);
    cluster.isolate_node(NODE_3);
    cluster.commit_writes(10);
    cluster.network.blocked_links.clear();
    cluster.isolate_node(NODE_1);
    cluster.replace_disk(NODE_2, disk);
    cluster.start_node(NODE_2);
    cluster.run_for_ms(20_000);
    assert_eq!(cluster.find_leader(), None);
    cluster
}

#[test]
fn rolled_back_replica_waits_for_the_voter_that_received_its_acknowledgements() {
    let mut cluster = lose_acknowledged_writes(Disk::clone_durable);
    let status = cluster.get_status(NODE_2);
    assert_eq!(
        status.waiting_for.unwrap().to_string(),
        "waiting for the log position of node 1, to rule out a rolled-back disk"
    );
    cluster.network.blocked_links.clear();
    cluster.wait_until_converged();
    assert_eq!(cluster.get_status(NODE_2).replica, status.replica);
}

#[test]
fn wiped_node_rejoins_under_a_new_replica_id() {
    let initial_replica = Cluster::start(3, 3).get_status(NODE_2).replica;
    let mut cluster = lose_acknowledged_writes(|_| Disk::default());
    cluster.network.blocked_links.clear();
    cluster.wait_until_converged();
    assert_ne!(cluster.get_status(NODE_2).replica, initial_replica);
}

#[test]
fn recovered_replica_does_not_vote_for_a_log_older_than_the_best_reported() {
    let mut cluster = lose_acknowledged_writes(Disk::clone_durable);
    cluster.network.blocked_links.clear();
    cluster.wait_until(|cluster| {
        matches!(cluster.get_status(NODE_2).waiting_for, Some(WaitReason::CatchUp { .. }))
    });
    cluster.crash_node(NODE_1);
    cluster.run_for_ms(20_000);
    assert_eq!(cluster.find_leader(), None);
    cluster.start_node(NODE_1);
    cluster.wait_until_converged();
}

#[test]
fn replayed_invitation_does_not_create_a_replica_on_a_wiped_node() {
    let mut cluster = Cluster::start(4, 3);
    cluster.network.recorded_packets = Some(Vec::new());
    cluster.set_target_nodes(SHARD, create_node_set([1, 2, 4]));
    cluster.wait_until_converged();
    cluster.isolate_node(NODE_4);
    cluster.replace_disk(NODE_4, Disk::default());
    cluster.start_node(NODE_4);
    cluster.network.replay_packets(cluster.now_ms, NODE_4);
    cluster.run_for_ms(2000);
    assert_eq!(cluster.find_status(NODE_4, SHARD), None);
}

#[test]
fn answers_to_an_earlier_recovery_are_ignored() {
    let mut cluster = Cluster::start(3, 3);
    cluster.network.recorded_packets = Some(Vec::new());
    cluster.crash_node(NODE_2);
    cluster.start_node(NODE_2);
    cluster.wait_until_converged();
    cluster.isolate_node(NODE_2);
    cluster.crash_node(NODE_2);
    cluster.start_node(NODE_2);
    cluster.network.replay_packets(cluster.now_ms, NODE_2);
    cluster.run_for_ms(2000);
    let expected_reason = WaitReason::RecoveryAnswers { nodes: [NODE_1, NODE_3].into() };
    assert_eq!(cluster.get_status(NODE_2).waiting_for, Some(expected_reason));
}

#[test]
fn restart_of_one_responder_invalidates_the_answers_of_the_others() {
    let mut cluster = Cluster::start(5, 5);
    cluster.crash_node(NODE_5);
    cluster.crash_node(NODE_2);
    cluster.start_node(NODE_2);
    cluster.run_for_ms(1000);
    cluster.isolate_node(NODE_4);
    cluster.start_node(NODE_5);
    cluster.run_for_ms(1000);
    let expected_reason = WaitReason::RecoveryAnswers { nodes: [NODE_4].into() };
    assert_eq!(cluster.get_status(NODE_2).waiting_for, Some(expected_reason));
}

#[test]
fn recovery_restores_a_rolled_back_term() {
    let mut cluster = Cluster::start(3, 3);
    let old_disk = cluster.get_node(NODE_2).disk.clone_durable();
    cluster.crash_node(NODE_1);
    cluster.start_node(NODE_1);
    cluster.wait_until_converged();
    let term = cluster.get_status(NODE_2).term;
    cluster.replace_disk(NODE_2, old_disk);
    cluster.start_node(NODE_2);
    assert!(cluster.get_status(NODE_2).term < term);
    cluster.wait_until(|cluster| {
        !matches!(cluster.get_status(NODE_2).waiting_for, Some(WaitReason::RecoveryAnswers { .. }))
    });
    assert_eq!(cluster.get_status(NODE_2).term, term);
}

#[test]
fn idle_leader_repairs_a_rolled_back_follower_without_an_election() {
    let mut cluster = Cluster::start(3, 3);
    let old_disk = cluster.get_node(NODE_2).disk.clone_durable();
    cluster.commit_writes(10);
    cluster.wait_until_converged();
    cluster.replace_disk(NODE_2, old_disk);
    cluster.start_node(NODE_2);
    cluster.wait_until_converged();
    assert_eq!(cluster.get_leadership_count(), 1);
}

#[test]
fn replica_recovers_although_every_peer_on_its_old_disk_is_gone() {
    let mut cluster = Cluster::start(5, 3);
    let old_disk = cluster.get_node(NODE_3).disk.clone_durable();
    let replica = cluster.get_status(NODE_3).replica;
    cluster.set_target_nodes(SHARD, create_node_set(3..=5));
    cluster.commit_writes(10);
    cluster.wait_until_converged();
    cluster.crash_node(NODE_1);
    cluster.crash_node(NODE_2);
    cluster.replace_disk(NODE_3, old_disk);
    cluster.start_node(NODE_3);
    cluster.wait_until_converged();
    assert_eq!(cluster.get_status(NODE_3).replica, replica);
}

#[test]
fn group_with_a_quorum_replaces_a_replica_that_cannot_recover() {
    let mut cluster = Cluster::start(5, 5);
    cluster.commit_writes(10);
    let replica = cluster.get_status(NODE_4).replica;
    cluster.crash_node(NODE_5);
    cluster.crash_node(NODE_4);
    cluster.start_node(NODE_4);
    cluster.run_for_ms(15_000);
    assert_ne!(cluster.get_status(NODE_4).replica, replica);
    cluster.crash_node(NODE_1);
    cluster.commit_writes(10);
}

#[test]
fn vouching_for_a_disk_ends_the_wait_for_a_dead_voter() {
    let mut cluster = Cluster::start(4, 3);
    cluster.commit_writes(10);
    cluster.crash_node(NODE_3);
    cluster.crash_node(NODE_2);
    cluster.start_node(NODE_2);
    cluster.run_for_ms(30_000);
    assert_eq!(cluster.find_leader(), None);

    let now = cluster.get_time();
    assert!(!cluster.get_replicator(NODE_1).vouch_for_disk(now, SHARD));
    assert!(cluster.get_replicator(NODE_2).vouch_for_disk(now, SHARD));
    cluster.set_target_nodes(SHARD, create_node_set([1, 2, 4]));
    cluster.wait_until_converged();
}

#[test]
fn forced_sole_voter_rebuilds_a_group_that_has_lost_its_majority() {
    let mut cluster = Cluster::start(4, 3);
    cluster.commit_writes(1000);
    cluster.wait_until_converged();
    let now = cluster.get_time();
    assert!(!cluster.get_replicator(NODE_3).force_sole_voter(now, SHARD));

    cluster.crash_node(NODE_1);
    cluster.replace_disk(NODE_2, Disk::default());
    cluster.crash_node(NODE_3);
    cluster.start_node(NODE_2);
    cluster.start_node(NODE_3);
    cluster.set_target_nodes(SHARD, create_node_set(2..=4));
    cluster.run_for_ms(5000);
    let now = cluster.get_time();
    assert!(cluster.get_replicator(NODE_3).force_sole_voter(now, SHARD));
    cluster.commit_writes(10);
    cluster.start_node(NODE_1);
    cluster.wait_until_converged();
}
