//! Logs of format version 1, whose entries could have any size.

use vatwork_storage::{
    EntryKind, LogEntry, LogRecord, LogStore,
    rocks::OpenMode,
    segmented_log::{DEFAULT_SEGMENT_BYTES, SegmentedLog},
};
use vatwork_types::{
    NodeId, ShardId,
    state::{Write, WriteSet},
};

use crate::fixture::Fixture;

const SHARD: ShardId = ShardId(1);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
/// Above what a packet of version 1 could hold.
const ENTRY_MIB: usize = 260;

/// Returns the log of a stopped node, and the term and index of its last entry.
fn open_log(fixture: &Fixture, node: NodeId) -> (SegmentedLog, (u64, u64)) {
    let directory = fixture.cluster.get_store_directory(node).join("log");
    let log = SegmentedLog::open(&directory, OpenMode::Existing, DEFAULT_SEGMENT_BYTES).unwrap();
    let handle = log.create_handle(|| ());
    let index = handle.load_replica(SHARD).unwrap().entry_indexes.end - 1;
    let term = handle.read_entries(SHARD, index..index + 1, 1)[0].term;
    (log, (term, index))
}

/// It changes no row.
fn create_oversized_write_set() -> WriteSet {
    let (mut write_set, key) = (WriteSet::default(), [0xfe]);
    let value = vec![7; 1 << 20];
    (0..ENTRY_MIB).for_each(|_| write_set.push(Write::Put { key: &key, value: &value }));
    write_set.push(Write::Delete { key: &key });
    write_set
}

#[test]
fn shard_recovers_from_a_stored_entry_that_no_follower_could_receive() {
    let fixture = Fixture::start();
    NODES.into_iter().for_each(|node| fixture.cluster.kill_node(node).unwrap());
    let logs = NODES.map(|node| open_log(&fixture, node));
    let (log, (term, index)) = logs.into_iter().max_by_key(|(_, position)| *position).unwrap();
    let payload = create_oversized_write_set().into_bytes();
    let entries = vec![LogEntry { term, kind: EntryKind::WriteSet, payload }];
    let record = LogRecord::Append { shard: SHARD, first_index: index + 1, entries };
    log.create_handle(|| ()).submit_batch(vec![record]);
    drop(log);

    NODES.into_iter().for_each(|node| fixture.cluster.start_node(node).unwrap());
    fixture.wait_until_healthy();
    fixture.verify_history();
}
