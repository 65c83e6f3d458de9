//! Write sets of any size: those that span entries, and those that were stored as one entry.

use bytes::Bytes;
use vatwork_replication::ReplicationConfig;
use vatwork_storage::{EntryKind, LogEntry, LogRecord, LogStore, StateStore};
use vatwork_types::{
    NodeId,
    state::{Write, WriteSet},
};

use crate::harness::*;

const MAX_ENTRY_BYTES: usize = 1000;
const ROW_COUNT: u8 = 4;
const ROW_BYTES: usize = 20_000;

fn start_cluster(node_count: u32) -> Cluster {
    start_cluster_with(node_count, create_small_config())
}

fn start_cluster_with(node_count: u32, config: ReplicationConfig) -> Cluster {
    let config = ReplicationConfig { max_entry_bytes: MAX_ENTRY_BYTES, ..config };
    let mut cluster = Cluster::new(1, node_count, config);
    cluster.add_group(SHARD, create_node_set(1..=3));
    cluster.start_all_nodes();
    cluster.commit_writes(5);
    cluster.wait_until_converged();
    cluster
}

/// Its keys are beyond those of the harness's workload.
fn create_large_write_set() -> Bytes {
    let mut write_set = WriteSet::default();
    for index in 0..ROW_COUNT {
        write_set.push(Write::Put { key: &[0xff, index], value: &[index; ROW_BYTES] });
    }
    write_set.into_bytes()
}

fn propose_large_write_set(cluster: &mut Cluster) -> u64 {
    cluster.get_replicator(NODE_1).propose(SHARD, create_large_write_set()).unwrap()
}

/// Whether `node` has applied the large write set. Panics if it has applied a part of it.
fn has_large_rows(cluster: &Cluster, node: NodeId) -> bool {
    let reader = cluster.nodes[&node].disk.state.create_reader(SHARD);
    let values = Vec::from_iter((0..ROW_COUNT).filter_map(|index| reader.get(&[0xff, index])));
    let expected = Vec::from_iter((0..ROW_COUNT).map(|index| vec![index; ROW_BYTES]));
    assert!(values.is_empty() || values == expected, "node={node} has a part of the write set");
    !values.is_empty()
}

/// Returns once `NODE_2` knows that some of the parts are committed, and still lacks others.
fn commit_first_parts(cluster: &mut Cluster) {
    let previous_index = cluster.get_status(NODE_1).last_index;
    let last_index = propose_large_write_set(cluster);
    cluster.wait_until(|cluster| cluster.get_status(NODE_2).commit_index > previous_index);
    let status = cluster.get_status(NODE_2);
    assert!(status.last_index < last_index);
    assert_eq!(status.applied_index, previous_index);
}

#[test]
fn large_write_set_travels_in_bounded_appends_and_takes_effect_at_once() {
    let mut cluster = start_cluster(3);
    let index = propose_large_write_set(&mut cluster);
    cluster.wait_until(|cluster| {
        [NODE_1, NODE_2, NODE_3].into_iter().all(|node| {
            let is_applied = cluster.get_status(node).applied_index >= index;
            assert_eq!(has_large_rows(cluster, node), is_applied);
            is_applied
        })
    });
    assert!(cluster.network.largest_message_size < 2 * MAX_ENTRY_BYTES);
}

#[test]
fn write_set_whose_end_is_lost_with_its_leader_has_no_effect() {
    let mut cluster = start_cluster(3);
    commit_first_parts(&mut cluster);
    cluster.crash_node(NODE_1);
    cluster.commit_writes(5);
    cluster.start_node(NODE_1);
    cluster.wait_until_converged();
    assert_eq!([NODE_1, NODE_2, NODE_3].map(|node| has_large_rows(&cluster, node)), [false; 3]);
}

#[test]
fn write_set_is_completed_after_every_node_restarts_within_it() {
    let mut cluster = start_cluster(3);
    commit_first_parts(&mut cluster);
    for node in [NODE_1, NODE_2, NODE_3] {
        cluster.get_node(node).disk.state.flush_all();
        cluster.crash_node(node);
    }
    cluster.start_all_nodes();
    cluster.commit_writes(5);
    cluster.wait_until_converged();
    assert_eq!([NODE_1, NODE_2, NODE_3].map(|node| has_large_rows(&cluster, node)), [true; 3]);
}

#[test]
fn write_set_reaches_a_replica_that_is_added_while_it_commits() {
    let mut cluster = start_cluster(4);
    commit_first_parts(&mut cluster);
    cluster.set_target_nodes(SHARD, create_node_set(2..=4));
    cluster.commit_writes(300);
    cluster.wait_until_converged();
    assert_eq!([NODE_2, NODE_3, NODE_4].map(|node| has_large_rows(&cluster, node)), [true; 3]);
}

/// The leader cannot commit without the follower, which accepts no entry before its snapshot.
#[test]
fn restarted_leader_sends_a_snapshot_to_a_follower_that_truncated_its_log_after_a_write_set() {
    let mut cluster = start_cluster_with(
        3,
        ReplicationConfig { max_retained_bytes: 1 << 20, ..create_small_config() },
    );
    // The leader retains its log for this follower, so it never flushes its state.
    cluster.crash_node(NODE_3);
    let index = propose_large_write_set(&mut cluster);
    cluster.run_for_ms(3000);
    assert!(cluster.get_status(NODE_2).first_index > index / 2);

    cluster.crash_node(NODE_2);
    // This entry makes the leader's log the only electable one.
    cluster.get_replicator(NODE_1).propose(SHARD, Bytes::new()).unwrap();
    cluster.run_for_ms(20);
    cluster.crash_node(NODE_1);
    cluster.get_node(NODE_2).disk.state.clear_shard(SHARD);
    cluster.replace_disk(NODE_3, Disk::default());
    cluster.start_all_nodes();
    assert!(!has_large_rows(&cluster, NODE_1));
    cluster.commit_writes(5);
    cluster.wait_until_converged();
    assert_eq!([NODE_1, NODE_2, NODE_3].map(|node| has_large_rows(&cluster, node)), [true; 3]);
}

#[test]
fn write_set_that_a_failed_handover_deferred_takes_effect_at_its_index() {
    let mut cluster = start_cluster(3);
    let now = cluster.get_time();
    assert!(cluster.get_replicator(NODE_1).transfer_leadership(now, SHARD, Some(NODE_2)));
    cluster.isolate_node(NODE_2);
    let index = propose_large_write_set(&mut cluster);
    cluster.wait_until(|cluster| has_large_rows(cluster, NODE_1));
    assert_eq!(cluster.get_status(NODE_1).applied_index, index);
}

#[test]
fn stored_entry_above_the_limit_is_sent_once_to_each_slow_follower() {
    let mut cluster = start_cluster(3);
    let status = cluster.get_status(NODE_1);
    let (kind, payload) = (EntryKind::WriteSet, create_large_write_set());
    let entry_bytes = payload.len() as u64;
    let entries = vec![LogEntry { term: status.term, kind, payload }];
    let log = &cluster.get_node(NODE_1).disk.log;
    log.submit_batch(vec![LogRecord::Append {
        shard: SHARD,
        first_index: status.last_index + 1,
        entries,
    }]);
    log.sync_all();
    for node in [NODE_1, NODE_2, NODE_3] {
        cluster.crash_node(node);
        cluster.get_node(node).extra_sync_delay_ms = if node == NODE_1 { 0 } else { 120 };
    }
    cluster.network.byte_count = 0;
    cluster.start_all_nodes();
    cluster.commit_writes(1);
    cluster.wait_until_converged();
    assert_eq!([NODE_1, NODE_2, NODE_3].map(|node| has_large_rows(&cluster, node)), [true; 3]);
    assert!(cluster.network.byte_count < 3 * entry_bytes, "{}", cluster.network.byte_count);
}
