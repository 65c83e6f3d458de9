//! The interface of the state store that all groups of a node share.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_types::{ShardId, state::StateReader};

/// Identifies the log prefix that a shard's rows reflect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedState {
    pub index: u64,
    /// Tens of bytes that are opaque to the store: the term and membership at `index`.
    pub metadata: Bytes,
}

/// The rows of every shard.
///
/// Each write is atomic and visible at once, but durable only after a flush. A crash keeps a
/// prefix of the writes. One thread at a time writes to a given shard.
///
/// A snapshot is installed by `clear_shard`, `write_snapshot_chunk` for each chunk, and finally
/// `apply_write_sets`. That is crash-safe, because a partial installation has no [`AppliedState`].
pub trait StateStore: Send + Sync {
    /// Applies the encoded `write_sets` in order and stores `applied`, as one write.
    fn apply_write_sets(&self, shard: ShardId, write_sets: &[Bytes], applied: &AppliedState);

    fn get_applied_state(&self, shard: ShardId) -> Option<AppliedState>;

    /// Returns a reader that always sees the latest writes to `shard`.
    fn create_reader(&self, shard: ShardId) -> Box<dyn StateReader + Send>;

    /// The applied index that a crash would preserve, or a lower bound that is exact once a
    /// requested flush has completed. 0 if there is none. Polled only around flushes.
    fn get_flushed_index(&self, shard: ShardId) -> u64;

    /// Starts making every earlier write durable, without blocking.
    fn request_flush(&self);

    /// Captures the current rows of `shard`. Later writes do not affect the result.
    fn open_snapshot(&self, shard: ShardId) -> Box<dyn SnapshotReader>;

    /// About the disk space that the rows of `shard` take. It can omit unflushed writes, and include
    /// deleted rows whose space is about to return.
    fn estimate_shard_bytes(&self, shard: ShardId) -> u64;

    /// Makes `reader` prefetch on a background thread, if this store's snapshots do.
    fn add_prefetching(&self, reader: Box<dyn SnapshotReader>) -> Box<dyn SnapshotReader> {
        reader
    }

    /// Applies `chunk`, an encoded write set, without storing an [`AppliedState`]. Unlike other
    /// writes, it is not visible while it is pending.
    fn write_snapshot_chunk(&self, shard: ShardId, chunk: &[u8]);

    /// The writes to `shard` that wait for a background thread. The writer of a snapshot bounds them.
    fn count_pending_writes(&self, _shard: ShardId) -> usize {
        0
    }

    /// Deletes the rows and the [`AppliedState`] of `shard`, as one write.
    fn clear_shard(&self, shard: ShardId);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DamagedRows;

/// Iterates over one shard's rows as they were at one instant.
pub trait SnapshotReader: Send {
    /// Returns the next rows as an encoded write set of puts, ending with the row with which it
    /// reaches `max_bytes`. `None` once every row has been returned.
    fn read_chunk(&mut self, max_bytes: usize) -> Option<Bytes>;

    /// Like `read_chunk`, but reports damage to the store's listener instead of stopping the process.
    fn try_read_chunk(&mut self, max_bytes: usize) -> Result<Option<Bytes>, DamagedRows> {
        Ok(self.read_chunk(max_bytes))
    }

    /// Returns whether [`Self::read_chunk`] would return at once, and prepares that in the
    /// background. The first call fixes `max_bytes` for all remaining chunks.
    ///
    /// A chunk with damaged rows never becomes ready, so the shard can keep serving its other rows.
    fn prefetch_chunk(&mut self, _max_bytes: usize) -> bool {
        true
    }

    /// Whether `prefetch_chunk` has failed for good.
    fn is_damaged(&self) -> bool {
        false
    }
}
