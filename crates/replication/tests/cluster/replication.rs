//! The cost of replication in the steady state, and its independence of any one disk.

use bytes::Bytes;
use vatwork_replication::NotLeader;

use crate::harness::*;

#[test]
fn groups_of_any_size_commit_and_survive_a_restart() {
    for replica_count in 1..=5 {
        let mut cluster = Cluster::start(replica_count, replica_count);
        cluster.commit_writes(300);
        create_node_set(1..=replica_count).into_iter().for_each(|node| cluster.crash_node(node));
        cluster.start_all_nodes();
        cluster.commit_writes(10);
        cluster.wait_until_converged();
    }
}

#[test]
fn follower_refuses_proposals() {
    let mut cluster = Cluster::start(3, 3);
    let result = cluster.get_replicator(NODE_2).propose(SHARD, Bytes::new());
    assert_eq!(result, Err(NotLeader { shard: SHARD }));
}

#[test]
fn idle_group_has_no_messages_or_timers_even_with_a_node_down() {
    let mut cluster = Cluster::start(3, 3);
    cluster.crash_node(NODE_3);
    cluster.commit_writes(10);
    cluster.run_for_ms(2000);
    let message_count = cluster.network.message_count;
    cluster.run_for_ms(30_000);
    assert_eq!(cluster.network.message_count, message_count);
    assert_eq!(cluster.get_replicator(NODE_1).get_next_deadline(), None);
    assert_eq!(cluster.get_replicator(NODE_2).get_next_deadline(), None);
}

#[test]
fn batch_of_proposals_costs_one_append_ack_and_sync_per_replica() {
    let mut cluster = Cluster::start(3, 3);
    cluster.network.message_count = 0;
    cluster.nodes.values_mut().for_each(|node| node.sync_count = 0);
    let mut last_index = 0;
    for _ in 0..50 {
        for _ in 0..3 {
            last_index = cluster.get_replicator(NODE_1).propose(SHARD, Bytes::new()).unwrap();
        }
        cluster.run_for_ms(20);
    }
    assert_eq!(cluster.get_status(NODE_1).applied_index, last_index);
    assert_eq!(cluster.network.message_count, 50 * 4);
    assert!(cluster.nodes.values().all(|node| node.sync_count == 50));
}

#[test]
fn lost_appends_are_retransmitted_without_new_proposals() {
    let mut cluster = Cluster::start(3, 3);
    cluster.network.loss_probability = 1.0;
    let index = cluster.get_replicator(NODE_1).propose(SHARD, Bytes::new()).unwrap();
    cluster.run_for_ms(3000);
    cluster.network.loss_probability = 0.0;
    cluster.wait_until(|cluster| cluster.get_status(NODE_3).applied_index == index);
    assert_eq!(cluster.get_leadership_count(), 1);
}

#[test]
fn entry_commits_only_once_a_majority_has_synced_it() {
    let mut cluster = Cluster::start(3, 3);
    cluster.get_node(NODE_1).is_disk_stalled = true;
    cluster.get_node(NODE_2).is_disk_stalled = true;
    cluster.write_probability = 1.0;
    cluster.run_for_ms(5000);
    assert_eq!(cluster.get_committed_count(), 0);
    assert!(cluster.get_replicator(NODE_1).is_congested(SHARD));
    cluster.get_node(NODE_2).is_disk_stalled = false;
    cluster.commit_writes(1);
}

#[test]
fn leader_with_a_stalled_disk_keeps_committing_and_hands_over() {
    let mut cluster = Cluster::start(3, 3);
    cluster.get_node(NODE_1).is_disk_stalled = true;
    cluster.write_probability = 0.1;
    for _ in 0..20 {
        let committed_count = cluster.get_committed_count();
        cluster.run_for_ms(200);
        assert!(cluster.get_committed_count() > committed_count);
    }
    assert_ne!(cluster.find_leader(), Some(NODE_1));
}

/// Each write set exceeds `max_unsynced_bytes`.
fn start_congested_cluster() -> Cluster {
    let mut config = create_small_config();
    config.max_unsynced_bytes = 1;
    let mut cluster = Cluster::new(1, 3, config);
    cluster.add_group(SHARD, create_node_set(1..=3));
    cluster.start_all_nodes();
    cluster.wait_until_converged();
    assert_eq!(cluster.find_leader(), Some(NODE_1));
    cluster
}

#[test]
fn large_writes_cause_no_handover_on_a_disk_that_is_only_slower_than_the_followers() {
    let mut cluster = start_congested_cluster();
    cluster.get_node(NODE_1).extra_sync_delay_ms = 50;
    cluster.commit_writes(20);
    assert_eq!(cluster.get_leadership_count(), 1);
}

#[test]
fn leader_that_its_stalled_disk_congests_hands_over_before_the_stall_timeout() {
    let mut cluster = start_congested_cluster();
    cluster.get_node(NODE_1).is_disk_stalled = true;
    cluster.commit_writes(1);
    cluster.run_for_ms(600);
    assert!(cluster.find_leader().is_some_and(|leader| leader != NODE_1));
}

#[test]
fn replica_restarts_from_state_that_is_ahead_of_its_log() {
    let mut cluster = Cluster::start(3, 3);
    cluster.get_node(NODE_1).is_disk_stalled = true;
    cluster.commit_writes(20);
    let applied_index = cluster.get_status(NODE_1).applied_index;
    cluster.get_node(NODE_1).disk.state.flush_all();
    cluster.crash_node(NODE_1);
    cluster.start_node(NODE_1);
    assert_eq!(cluster.get_status(NODE_1).last_index, applied_index);
    cluster.commit_writes(20);
    cluster.wait_until_converged();
}

fn start_batching_cluster() -> Cluster {
    let mut config = create_small_config();
    config.min_batching_busy_percent = 0;
    let mut cluster = Cluster::new(1, 3, config);
    cluster.add_group(SHARD, create_node_set(1..=3));
    cluster.start_all_nodes();
    cluster.wait_until_converged();
    cluster
}

/// Commits one entry, and returns how many milliseconds that took.
fn measure_commit_ms(cluster: &mut Cluster) -> u64 {
    let index = cluster.get_replicator(NODE_1).propose(SHARD, Bytes::new()).unwrap();
    cluster.wait_until(|cluster| cluster.get_status(NODE_1).applied_index == index)
}

#[test]
fn spare_voter_gets_every_entry_with_fewer_syncs() {
    let mut cluster = start_batching_cluster();
    cluster.nodes.values_mut().for_each(|node| node.sync_count = 0);
    assert!((0..100).all(|_| measure_commit_ms(&mut cluster) < 20));
    cluster.wait_until_converged();
    let sync_count = cluster.get_node(NODE_2).sync_count + cluster.get_node(NODE_3).sync_count;
    assert!(sync_count < 140, "sync_count={sync_count}");
}

#[test]
fn spare_voter_replaces_any_stalled_disk_within_three_commit_times() {
    // The number of earlier commits sets how long the spare voter's batch would still wait.
    for (node, commit_count) in (100..130).map(|count| ([NODE_1, NODE_2, NODE_3][count % 3], count))
    {
        let mut cluster = start_batching_cluster();
        let times_ms = Vec::from_iter((0..commit_count).map(|_| measure_commit_ms(&mut cluster)));
        let limit_ms = 3 * times_ms[commit_count - 16..].iter().max().unwrap();
        cluster.get_node(node).is_disk_stalled = true;
        let first_ms = measure_commit_ms(&mut cluster);
        assert!(first_ms <= limit_ms, "node={node} first_ms={first_ms} limit_ms={limit_ms}");
        assert!((0..20).all(|_| measure_commit_ms(&mut cluster) < 20), "node={node}");
    }
}

#[test]
fn leader_reads_a_bounded_number_of_entries_in_each_step_for_a_rejoining_follower() {
    let mut cluster = Cluster::new(1, 3, Default::default());
    cluster.add_group(SHARD, create_node_set(1..=3));
    cluster.start_all_nodes();
    cluster.wait_until_converged();
    cluster.crash_node(NODE_3);
    cluster.run_for_ms(2000);
    let mut last_index = 0;
    for _ in 0..20_000 {
        last_index = cluster.get_replicator(NODE_1).propose(SHARD, Bytes::new()).unwrap();
    }
    cluster.wait_until(|cluster| cluster.get_status(NODE_1).applied_index == last_index);
    cluster.start_node(NODE_3);
    let count_reads =
        |cluster: &mut Cluster| cluster.get_node(NODE_1).disk.log.get_read_entry_count();
    let (first_count, mut max_step_count) = (count_reads(&mut cluster), 0);
    let mut previous_count = first_count;
    let duration_ms = cluster.wait_until(|cluster| {
        let count = count_reads(cluster);
        max_step_count = max_step_count.max(count - std::mem::replace(&mut previous_count, count));
        cluster.get_status(NODE_3).applied_index == last_index
    });
    assert!(previous_count - first_count >= 20_000);
    assert!(max_step_count <= 256, "max_step_count={max_step_count}");
    assert!(duration_ms < 1000, "duration_ms={duration_ms}");
}
