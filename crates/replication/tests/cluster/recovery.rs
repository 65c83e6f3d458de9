//! Restarts with empty and rolled-back disks, and the operator's overrides.

use vatwork_replication::{OverrideError, WaitReason};
use vatwork_storage::{LogRecord, LogStore, StateStore, is_log_incomplete, mark_log_incomplete};
use vatwork_types::NodeId;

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
fn group_that_has_demoted_a_dead_voter_survives_the_loss_of_either_other_disk() {
    for wiped_node in [NODE_1, NODE_2] {
        let mut cluster = Cluster::start(4, 3);
        cluster.crash_node(NODE_3);
        cluster.crash_node(NODE_4);
        cluster.set_target_nodes(SHARD, create_node_set([1, 2, 4]));
        cluster.wait_until(|cluster| cluster.get_status(NODE_1).voters.len() == 2);
        cluster.commit_writes(1000);
        cluster.crash_node(wiped_node);
        cluster.replace_disk(wiped_node, Disk::default());
        cluster.start_node(wiped_node);
        cluster.commit_writes(10);
        cluster.start_all_nodes();
        cluster.wait_until_converged();
    }
}

#[test]
fn first_election_stops_waiting_for_a_voter_whose_disk_stalls() {
    let mut cluster = Cluster::new(1, 3, create_small_config());
    cluster.add_group(SHARD, create_node_set(1..=3));
    cluster.start_all_nodes();
    cluster.get_node(NODE_3).is_disk_stalled = true;
    cluster.commit_writes(10);
    cluster.get_node(NODE_3).is_disk_stalled = false;
    cluster.wait_until_converged();
}

#[test]
fn first_election_does_not_count_target_nodes_as_initial_voters() {
    let mut cluster = Cluster::new(1, 5, create_small_config());
    cluster.add_group(SHARD, create_node_set(1..=3));
    cluster.set_target_nodes(SHARD, create_node_set(3..=5));
    cluster.start_all_nodes();
    cluster.get_node(NODE_3).is_disk_stalled = true;
    cluster.run_for_ms(5000);
    assert_eq!([NODE_1, NODE_2].map(|node| cluster.get_status(node).term), [0, 0]);
    cluster.get_node(NODE_3).is_disk_stalled = false;
    cluster.wait_until_converged();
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
    assert_eq!(cluster.get_replicator(NODE_1).vouch_for_disk(now, SHARD, false), Ok(false));
    let replicator = cluster.get_replicator(NODE_2);
    assert_eq!(replicator.vouch_for_disk(now, SHARD, true), Err(OverrideError::CopiedDisk));
    assert_eq!(replicator.vouch_for_disk(now, SHARD, false), Ok(true));
    cluster.set_target_nodes(SHARD, create_node_set([1, 2, 4]));
    cluster.wait_until_converged();
}

#[test]
fn repeated_vouching_never_discards_the_newer_log_of_a_reachable_peer() {
    let mut cluster = lose_acknowledged_writes(Disk::clone_durable);
    // Node 1 answers node 2, but neither replicates to it nor reaches node 3.
    cluster.crash_node(NODE_3);
    cluster.crash_node(NODE_1);
    cluster.network.blocked_links.clear();
    cluster.start_node(NODE_1);
    for _ in 0..20 {
        cluster.run_for_ms(700);
        let now = cluster.get_time();
        let _ = cluster.get_replicator(NODE_2).vouch_for_disk(now, SHARD, false);
        cluster.run_for_ms(1);
        let waiting_for = cluster.get_status(NODE_2).waiting_for;
        assert!(
            matches!(
                waiting_for,
                Some(WaitReason::CatchUp { .. } | WaitReason::RecoveryAnswers { .. })
            ),
            "{waiting_for:?}"
        );
    }
}

#[test]
fn forced_sole_voter_rebuilds_a_group_that_has_lost_its_majority() {
    let mut cluster = Cluster::start(4, 3);
    cluster.commit_writes(1000);
    cluster.wait_until_converged();
    cluster.crash_node(NODE_1);
    cluster.replace_disk(NODE_2, Disk::default());
    cluster.crash_node(NODE_3);
    cluster.start_node(NODE_2);
    cluster.start_node(NODE_3);
    cluster.set_target_nodes(SHARD, create_node_set(2..=4));
    cluster.run_for_ms(5000);
    let now = cluster.get_time();
    cluster.get_replicator(NODE_3).force_sole_voter(now, SHARD, 1).unwrap();
    cluster.commit_writes(10);
    cluster.start_node(NODE_1);
    cluster.wait_until_converged();
}

/// Restarts `node` on what a salvage of its store leaves.
pub fn restart_salvaged(cluster: &mut Cluster, node: NodeId, salvage_disk: impl FnOnce(&Disk)) {
    cluster.crash_node(node);
    let disk = &cluster.get_node(node).disk;
    salvage_disk(disk);
    disk.log.sync_all();
    cluster.start_node(node);
}

pub fn lose_log(disk: &Disk) {
    let records = vec![LogRecord::ClearEntries { shard: SHARD }, mark_log_incomplete(SHARD, true)];
    disk.log.submit_batch(records);
}

#[test]
fn replica_with_an_incomplete_log_catches_up_and_counts_again() {
    let mut cluster = Cluster::start(3, 3);
    for node in [NODE_1, NODE_2, NODE_3] {
        cluster.commit_writes(10);
        let replica = cluster.get_status(node).replica;
        restart_salvaged(&mut cluster, node, lose_log);
        cluster.wait_until_converged();
        assert_eq!(cluster.get_status(node).replica, replica);
        cluster.wait_until(|cluster| !is_log_incomplete(&*cluster.get_node(node).disk.log, SHARD));
    }
}

#[test]
fn majority_of_incomplete_logs_waits_even_after_restarts_and_vouching() {
    for voter_count in [1, 3] {
        let mut cluster = Cluster::start(voter_count, voter_count);
        let damaged_nodes = create_node_set(1..=voter_count / 2 + 1);
        if voter_count == 3 {
            cluster.isolate_node(NODE_3);
        }
        cluster.commit_writes(10);
        damaged_nodes.iter().for_each(|&node| cluster.crash_node(node));
        cluster.network.blocked_links.clear();
        damaged_nodes.iter().for_each(|&node| restart_salvaged(&mut cluster, node, lose_log));
        cluster.run_for_ms(5000);
        damaged_nodes.iter().for_each(|&node| restart_salvaged(&mut cluster, node, |_| ()));
        cluster.run_for_ms(5000);
        let now = cluster.get_time();
        let result = cluster.get_replicator(NODE_1).vouch_for_disk(now, SHARD, false);
        assert_eq!(result, Err(OverrideError::IncompleteLog));
        cluster.run_for_ms(20_000);
        assert_eq!(cluster.find_leader(), None);
        let waiting_for = cluster.get_status(NODE_1).waiting_for;
        assert!(matches!(waiting_for, Some(WaitReason::IntactLogs { .. })), "{waiting_for:?}");
    }
}

#[test]
fn forced_replica_with_an_incomplete_log_serves_and_restarts_unaided() {
    let mut cluster = Cluster::start(1, 1);
    cluster.commit_writes(10);
    restart_salvaged(&mut cluster, NODE_1, |disk| {
        disk.log.submit_batch(vec![mark_log_incomplete(SHARD, true)]);
    });
    cluster.run_for_ms(1000);
    let now = cluster.get_time();
    cluster.get_replicator(NODE_1).force_sole_voter(now, SHARD, 1).unwrap();
    cluster.commit_writes(10);
    restart_salvaged(&mut cluster, NODE_1, |_| ());
    cluster.commit_writes(10);
}

#[test]
fn only_replica_continues_from_its_state_if_older_entries_are_lost() {
    let mut cluster = Cluster::start(1, 1);
    cluster.commit_writes(10);
    cluster.get_node(NODE_1).disk.state.flush_all();
    cluster.commit_writes(10);
    restart_salvaged(&mut cluster, NODE_1, |disk| {
        disk.log.submit_batch(vec![LogRecord::TruncatePrefix { shard: SHARD, first_index: 5 }]);
    });
    cluster.commit_writes(10);
    restart_salvaged(&mut cluster, NODE_1, |_| ());
    cluster.wait_until_converged();
}

#[test]
fn two_replicas_that_lose_their_rows_together_recover_from_the_third() {
    let mut cluster = Cluster::new(1, 3, create_small_config());
    cluster.add_group(SHARD, create_node_set(1..=3));
    cluster.start_all_nodes();
    cluster.commit_writes(1000);
    cluster.wait_until_converged();
    // The intact replica also lacks the last commits.
    cluster.isolate_node(NODE_3);
    cluster.commit_writes(3);
    [NODE_1, NODE_2].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.network.blocked_links.clear();
    for node in [NODE_1, NODE_2] {
        restart_salvaged(&mut cluster, node, |disk| disk.state.clear_shard(SHARD));
        assert!(cluster.get_status(node).first_index > 1);
    }
    cluster.commit_writes(10);
    cluster.wait_until_converged();
}
