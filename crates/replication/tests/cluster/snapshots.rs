//! Log truncation and snapshot transfer.

use vatwork_replication::WaitReason;
use vatwork_storage::StateStore;
use vatwork_types::{DiskSpace, NodeId, ShardId};

use crate::harness::*;

fn get_received_bytes(cluster: &Cluster) -> Option<u64> {
    match cluster.get_status(NODE_3).waiting_for {
        Some(WaitReason::Snapshot { received_bytes }) => Some(received_bytes),
        _ => None,
    }
}

/// Returns a cluster in which node 3 has just accepted the header of a snapshot.
fn start_snapshot() -> Cluster {
    let mut cluster = Cluster::start(3, 3);
    cluster.commit_writes(300);
    cluster.crash_node(NODE_3);
    cluster.commit_writes(3000);
    cluster.start_node(NODE_3);
    cluster.wait_until(|cluster| get_received_bytes(cluster).is_some());
    cluster
}

#[test]
fn log_is_truncated_to_its_limit() {
    let mut cluster = Cluster::start(3, 3);
    cluster.commit_writes(3000);
    cluster.wait_until_converged();
    for node in create_node_set(1..=3) {
        assert!(cluster.get_status(node).log_bytes <= create_small_config().max_log_bytes);
    }
}

#[test]
fn log_is_retained_for_a_stopped_follower_only_while_the_disk_has_space() {
    for (free_bytes, expects_retention) in [(1 << 30, true), (0, false)] {
        let mut config = create_small_config();
        config.max_retained_bytes = 1 << 20;
        let mut cluster = Cluster::new(1, 3, config);
        cluster.add_group(SHARD, create_node_set(1..=3));
        cluster.start_all_nodes();
        cluster.wait_until_converged();
        let leader = cluster.get_status(NODE_1).leader.unwrap();
        cluster.get_replicator(leader).set_disk_space(DiskSpace::new(free_bytes, 1 << 30));
        cluster.crash_node(if leader == NODE_3 { NODE_2 } else { NODE_3 });
        cluster.commit_writes(1000);
        cluster.run_for_ms(5000);
        let log_bytes = cluster.get_status(leader).log_bytes;
        let is_retained = log_bytes > create_small_config().max_log_bytes;
        assert_eq!(is_retained, expects_retention, "log_bytes={log_bytes}");
    }
}

#[test]
fn truncation_of_a_busy_group_leaves_a_nearly_empty_group_intact() {
    let idle_shard = ShardId(2);
    let mut cluster = Cluster::new(1, 1, create_small_config());
    cluster.add_group(SHARD, [NODE_1].into());
    cluster.add_group(idle_shard, [NODE_1].into());
    cluster.start_all_nodes();
    cluster.wait_until_converged();
    for _ in 0..1000 {
        cluster.get_replicator(NODE_1).propose(SHARD, Default::default()).unwrap();
    }
    cluster.wait_until_converged();
    assert!(cluster.get_status(NODE_1).first_index > 500);
    assert_eq!(cluster.find_status(NODE_1, idle_shard).unwrap().first_index, 1);
}

#[test]
fn log_is_never_truncated_beyond_the_flushed_state() {
    let mut cluster = Cluster::start(1, 1);
    for _ in 0..20 {
        cluster.commit_writes(170);
        cluster.crash_node(NODE_1);
        cluster.start_node(NODE_1);
    }
    cluster.wait_until_converged();
    assert!(cluster.get_status(NODE_1).first_index > 1);
}

#[test]
fn briefly_absent_follower_catches_up_from_the_retained_log() {
    let mut cluster = Cluster::start(3, 3);
    cluster.crash_node(NODE_3);
    cluster.commit_writes(120);
    cluster.run_for_ms(3000);
    assert!(cluster.get_status(NODE_2).first_index > 2);
    cluster.start_node(NODE_3);
    cluster.wait_until(|cluster| {
        assert_eq!(get_received_bytes(cluster), None);
        cluster.is_converged()
    });
}

#[test]
fn snapshot_streams_in_small_chunks_at_the_configured_rate_while_writes_continue() {
    let config = create_small_config();
    let mut cluster = start_snapshot();
    cluster.write_probability = 1.0;
    let committed_count = cluster.get_committed_count();
    let transfer_ms = cluster.wait_until(|cluster| get_received_bytes(cluster).is_none());
    assert!(
        transfer_ms >= MAX_ROW_COUNT * VALUE_SIZE as u64 * 1000 / config.snapshot_bytes_per_second
    );
    assert!(cluster.get_committed_count() + 10 >= committed_count + transfer_ms);
    cluster.wait_until_converged();
    assert!(cluster.network.largest_message_size < 2 * config.max_message_bytes);
}

#[test]
fn partly_installed_snapshot_is_discarded_after_a_crash() {
    let mut cluster = start_snapshot();
    cluster.wait_until(|cluster| get_received_bytes(cluster) > Some(3000));
    cluster.get_node(NODE_3).disk.state.flush_all();
    cluster.crash_node(NODE_3);
    cluster.commit_writes(300);
    cluster.start_node(NODE_3);
    assert_eq!(cluster.get_status(NODE_3).applied_index, 0);
    cluster.wait_until_converged();
}

#[test]
fn receiver_of_a_snapshot_votes_for_the_successor_of_its_sender() {
    let mut cluster = start_snapshot();
    cluster.crash_node(NODE_1);
    cluster.commit_writes(10);
    assert_eq!(cluster.find_leader(), Some(NODE_2));
    cluster.start_node(NODE_1);
    cluster.wait_until_converged();
}

#[test]
fn snapshot_survives_loss_duplication_and_reordering() {
    let mut cluster = start_snapshot();
    cluster.network.loss_probability = 0.2;
    cluster.network.duplication_probability = 0.2;
    cluster.network.max_extra_delay_ms = 30;
    cluster.wait_until_converged();
}

#[test]
fn snapshot_waits_for_a_busy_store_on_either_side_while_writes_continue() {
    for node in [NODE_1, NODE_3] {
        let mut cluster = start_snapshot();
        cluster.get_node(node).disk.state.set_background_work_blocked(true);
        cluster.commit_writes(100);
        cluster.run_for_ms(20_000);
        let window_bytes = 4 * (create_small_config().max_message_bytes + 2 * VALUE_SIZE);
        assert!(get_received_bytes(&cluster).unwrap() <= window_bytes as u64, "node={node}");
        cluster.get_node(node).disk.state.set_background_work_blocked(false);
        cluster.wait_until_converged();
    }
}

/// A snapshot takes about 1.5 s, in which 100 entries are appended.
#[test]
fn follower_catches_up_although_the_log_outgrows_its_retention_during_a_snapshot() {
    let mut config = create_small_config();
    (config.max_log_bytes, config.max_retained_bytes) = (1000, 1000);
    config.snapshot_bytes_per_second = 10_000;
    let mut cluster = Cluster::new(1, 3, config);
    cluster.add_group(SHARD, create_node_set(1..=3));
    cluster.start_all_nodes();
    cluster.wait_until_converged();
    cluster.crash_node(NODE_3);
    cluster.commit_writes(300);
    cluster.run_for_ms(5000);
    cluster.start_node(NODE_3);
    cluster.wait_until(|cluster| get_received_bytes(cluster).is_some());
    let has_caught_up = (0..1000).any(|_| {
        let leader = cluster.get_status(NODE_1).leader.unwrap();
        cluster.get_replicator(leader).propose(SHARD, Default::default()).unwrap();
        cluster.run_for_ms(15);
        cluster.get_status(NODE_3).applied_index == cluster.get_status(NODE_2).applied_index
    });
    assert!(has_caught_up);
}

#[test]
fn snapshot_gets_the_full_rate_only_if_a_copy_is_missing_or_the_log_grows_quickly() {
    let measure_move_ms = |is_voter_lost, write_probability| {
        let mut cluster = Cluster::start(4, 3);
        cluster.commit_writes(3000);
        if is_voter_lost {
            cluster.crash_node(NODE_3);
        }
        cluster.run_for_ms(1000);
        cluster.set_target_nodes(SHARD, create_node_set([1, 2, 4]));
        cluster.write_probability = write_probability;
        let is_receiving = |cluster: &mut Cluster| {
            let reason = cluster.find_status(NODE_4, SHARD).and_then(|status| status.waiting_for);
            matches!(reason, Some(WaitReason::Snapshot { .. }))
        };
        cluster.wait_until(is_receiving);
        cluster.wait_until(|cluster| !is_receiving(cluster))
    };
    let background_ms = measure_move_ms(false, 0.0);
    for urgent_ms in [measure_move_ms(true, 0.0), measure_move_ms(false, 1.0)] {
        assert!(
            2 * urgent_ms < background_ms,
            "urgent_ms={urgent_ms} background_ms={background_ms}"
        );
    }
}

#[test]
fn proposals_wait_for_truncation_on_a_nearly_full_disk() {
    let mut cluster = Cluster::start(3, 3);
    cluster.get_replicator(NODE_1).set_disk_space(DiskSpace::new(0, 1 << 30));
    cluster.write_probability = 1.0;
    cluster.wait_until(|cluster| {
        let log_bytes = cluster.get_status(NODE_1).log_bytes;
        assert!(log_bytes < 3 * create_small_config().max_log_bytes / 2, "log_bytes={log_bytes}");
        cluster.get_committed_count() > 2000
    });
    cluster.wait_until_converged();
}

/// A disk with a reserve of 256 MiB.
fn set_free_mib(cluster: &mut Cluster, node: NodeId, free_mib: u64) {
    cluster.get_replicator(node).set_disk_space(DiskSpace::new(free_mib << 20, 1 << 30));
}

fn is_waiting_for_space(cluster: &Cluster, node: NodeId) -> bool {
    let reason = cluster.find_status(node, SHARD).and_then(|status| status.waiting_for);
    matches!(reason, Some(WaitReason::DiskSpace { .. }))
}

#[test]
fn snapshot_pauses_while_the_disk_is_briefly_full() {
    let mut cluster = start_snapshot();
    cluster.wait_until(|cluster| get_received_bytes(cluster) > Some(3000));
    set_free_mib(&mut cluster, NODE_3, 100);
    let received_bytes = get_received_bytes(&cluster);
    cluster.run_for_ms(10_000);
    assert_eq!(get_received_bytes(&cluster), received_bytes);
    set_free_mib(&mut cluster, NODE_3, 1000);
    cluster.wait_until(|cluster| {
        assert!(get_received_bytes(cluster).is_none_or(|bytes| Some(bytes) >= received_bytes));
        cluster.is_converged()
    });
}

#[test]
fn snapshot_is_deleted_if_the_disk_stays_full_and_is_repeated_later() {
    let mut cluster = start_snapshot();
    cluster.wait_until(|cluster| get_received_bytes(cluster) > Some(3000));
    set_free_mib(&mut cluster, NODE_3, 100);
    cluster.run_for_ms(40_000);
    assert!(is_waiting_for_space(&cluster, NODE_3));
    assert_eq!(cluster.get_node(NODE_3).disk.state.estimate_shard_bytes(SHARD), 0);
    set_free_mib(&mut cluster, NODE_3, 1000);
    cluster.run_for_ms(60_000);
    cluster.wait_until_converged();
}

#[test]
fn voter_catches_up_on_a_disk_at_its_reserve_but_a_learner_waits() {
    let mut cluster = Cluster::start(4, 3);
    cluster.crash_node(NODE_3);
    cluster.commit_writes(3000);
    cluster.start_node(NODE_3);
    set_free_mib(&mut cluster, NODE_3, 256);
    cluster.wait_until_converged();

    set_free_mib(&mut cluster, NODE_4, 256);
    cluster.set_target_nodes(SHARD, create_node_set(1..=4));
    cluster.commit_writes(3000);
    cluster.run_for_ms(10_000);
    assert!(is_waiting_for_space(&cluster, NODE_4));
    let leader = cluster.find_leader().unwrap();
    assert!(cluster.get_status(leader).log_bytes <= create_small_config().max_log_bytes);
    assert!(!cluster.get_replicator(leader).has_live_learner(SHARD));
    set_free_mib(&mut cluster, NODE_4, 257);
    cluster.wait_until_converged();
}

#[test]
fn voter_installs_a_small_snapshot_on_a_disk_far_below_its_reserve() {
    for free_mib in [192, 150, 20] {
        let mut cluster = Cluster::start(3, 3);
        cluster.crash_node(NODE_3);
        cluster.commit_writes(3000);
        cluster.start_node(NODE_3);
        set_free_mib(&mut cluster, NODE_3, free_mib);
        cluster.wait_until(|cluster| get_received_bytes(cluster) > Some(0));
        cluster.wait_until_converged();
    }
}

#[test]
fn snapshot_of_a_voter_below_its_reserve_pauses_after_a_quarter_of_the_free_space() {
    let mut cluster = Cluster::start(3, 3);
    cluster.crash_node(NODE_3);
    cluster.commit_writes(3000);
    cluster.start_node(NODE_3);
    set_free_mib(&mut cluster, NODE_3, 100);
    cluster.wait_until(|cluster| get_received_bytes(cluster) > Some(0));
    set_free_mib(&mut cluster, NODE_3, 75);
    let received_bytes = get_received_bytes(&cluster);
    cluster.run_for_ms(10_000);
    assert_eq!(get_received_bytes(&cluster), received_bytes);
    set_free_mib(&mut cluster, NODE_3, 76);
    cluster.wait_until_converged();
}
