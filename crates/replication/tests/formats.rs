//! Stored records that this build cannot read.

use std::sync::Arc;

use bytes::Bytes;
use vatwork_replication::{OpenError, Replicator};
use vatwork_storage::{LogRecord, LogStore, MemoryLog, MemoryState};
use vatwork_types::{MonotonicTime, NodeId, ShardId};

const SHARD: ShardId = ShardId(7);

fn open_record(record: &'static [u8]) -> Result<(), OpenError> {
    let log = Arc::new(MemoryLog::default());
    log.submit_batch(vec![LogRecord::SetReplicaRecord {
        shard: SHARD,
        record: Bytes::from(record),
    }]);
    log.sync_all();
    let state = Arc::new(MemoryState::default());
    let mut replicator = Replicator::new(Default::default(), NodeId(1), 1, log, state);
    replicator.open_replica(MonotonicTime(0), SHARD)
}

#[test]
fn record_of_another_version_is_refused() {
    assert_eq!(
        open_record(&[2, 1]),
        Err(OpenError::UnsupportedVersion { shard: SHARD, version: 2 })
    );
}

#[test]
fn truncated_record_is_refused() {
    assert!(matches!(open_record(&[1, 1]), Err(OpenError::Malformed { shard: SHARD, .. })));
}
