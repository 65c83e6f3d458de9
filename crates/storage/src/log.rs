//! The interface of the log that all groups of a node share.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_types::ShardId;

/// Numbers the batches submitted to one [`LogStore`] since it was opened. The first is above 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogSequence(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    WriteSet,
    Membership,
    /// Consecutive bytes of a write set that spans entries. They take effect with the next entry of
    /// another kind, and only if that entry has the same term.
    WriteSetPart,
}

/// One Raft log entry. Its index follows from its position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub term: u64,
    pub kind: EntryKind,
    pub payload: Bytes,
}

/// One change to the log. A shard's entries always have consecutive indexes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRecord {
    /// Discards every entry at or above `first_index`, then appends `entries`, which is not empty.
    /// Unless the shard has no entries, `first_index` is within or directly after their range.
    Append { shard: ShardId, first_index: u64, entries: Vec<LogEntry> },
    /// Discards every entry below `first_index`, which may be all of them.
    TruncatePrefix { shard: ShardId, first_index: u64 },
    /// Discards every entry. The next `Append` may start at any index.
    ClearEntries { shard: ShardId },
    /// Replaces the shard's small replica record (term, vote, membership). It is never deleted.
    SetReplicaRecord { shard: ShardId, record: Bytes },
    /// Replaces a node-level value, such as the cached cluster map.
    SetMetadata { key: String, value: Bytes },
}

/// What the log holds for one shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredReplica {
    pub record: Bytes,
    /// Any empty range if there are no entries.
    pub entry_indexes: Range<u64>,
}

/// A log with asynchronous group commit: one sync covers every batch submitted before it.
///
/// A crash keeps a prefix of the submitted batches that includes every durable one, and whatever
/// is readable after opening is durable. Reads reflect every durable batch, and may reflect later
/// ones. The driver runs a submitter again once its batch is durable.
pub trait LogStore: Send + Sync {
    /// Queues `records` as one atomic batch, without blocking.
    fn submit_batch(&self, records: Vec<LogRecord>) -> LogSequence;

    /// Like `submit_batch`, for entries that commit without another replica. Once they are durable,
    /// damage that erases them is detected even after a power loss.
    fn submit_unreplicated_batch(&self, records: Vec<LogRecord>) -> LogSequence {
        self.submit_batch(records)
    }

    /// Every batch up to the result is durable. Called at each step, so it must be cheap.
    fn get_durable_sequence(&self) -> LogSequence;

    /// The shards that have a replica record, in ascending order.
    fn list_shards(&self) -> Vec<ShardId>;

    /// `None` if `shard` has no replica record.
    fn load_replica(&self, shard: ShardId) -> Option<StoredReplica>;

    /// Reads a prefix of `indexes`, stopping after the entry with which the payloads reach
    /// `max_bytes`. `indexes` is not empty, is durable, and no submitted batch discards any of it.
    fn read_entries(&self, shard: ShardId, indexes: Range<u64>, max_bytes: usize) -> Vec<LogEntry>;

    /// Reads a durable entry on any thread. `None` if it has been discarded or cannot be read.
    fn find_entry(&self, shard: ShardId, index: u64) -> Option<LogEntry>;

    fn get_metadata(&self, key: &str) -> Option<Bytes>;
}
