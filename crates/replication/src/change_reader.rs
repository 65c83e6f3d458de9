//! Reads the net effect of a range of committed entries, on any thread.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
};

use bytes::Bytes;
use vatwork_storage::{DamagedRows, EntryKind, LogEntry, LogStore, SnapshotReader};
use vatwork_types::{
    ShardId,
    state::{WriteBuffer, WriteSet},
};

use crate::{membership::Position, spanning::join_parts, validation::is_valid_write_set};

/// Writes are coalesced until their net effect takes this much memory.
const MAX_BUFFER_BYTES: usize = 4 << 20;
/// Bounds the work for one chunk. Each entry counts as at least `MIN_ENTRY_BYTES`.
const MAX_READ_BYTES: usize = 16 << 20;
const MIN_ENTRY_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangesError {
    /// The log has been truncated, or belongs to another history.
    MissingEntries,
    /// The replica has yet to apply the last entry.
    NotApplied,
}

/// Its chunks are write sets that apply in order. A read fails if the log is truncated meanwhile.
pub struct ChangeReader {
    shard: ShardId,
    store: Arc<dyn LogStore>,
    /// Includes every entry that was not durable when the reader was created.
    cached_entries: BTreeMap<u64, LogEntry>,
    read_index: u64,
    end: Position,
    /// The entries of a spanning write set so far.
    parts: Vec<LogEntry>,
    chunks: VecDeque<Bytes>,
    /// An upper bound of the size of the entries.
    pub max_entry_bytes: u64,
}

impl ChangeReader {
    pub(crate) fn new(
        (shard, store): (ShardId, Arc<dyn LogStore>),
        cached_entries: BTreeMap<u64, LogEntry>,
        (read_index, end): (u64, Position),
        max_entry_bytes: u64,
    ) -> Self {
        let (parts, chunks) = Default::default();
        Self { shard, store, cached_entries, read_index, end, parts, chunks, max_entry_bytes }
    }

    /// Adds the writes of the next entry to `buffer`, as a replica applies them. Returns its size.
    fn read_entry(&mut self, buffer: &mut WriteBuffer) -> Result<usize, DamagedRows> {
        self.read_index += 1;
        let entry = self.cached_entries.remove(&self.read_index);
        let entry = entry.or_else(|| self.store.find_entry(self.shard, self.read_index));
        // A later history may have replaced the replica, and its entries have later terms.
        let entry = entry.filter(|entry| entry.term <= self.end.term).ok_or(DamagedRows)?;
        let byte_count = entry.payload.len();
        if entry.kind == EntryKind::WriteSetPart {
            self.parts.push(entry);
            return Ok(byte_count);
        }
        let joined_parts = join_parts(&mem::take(&mut self.parts), entry.term);
        let write_sets = joined_parts.filter(|write_set| is_valid_write_set(write_set));
        let payload = (entry.kind == EntryKind::WriteSet).then_some(entry.payload);
        for write_set in write_sets.into_iter().chain(payload) {
            WriteSet::visit_writes(&write_set, |write| buffer.add_write(write))
                .map_err(|_| DamagedRows)?;
        }
        Ok(byte_count)
    }

    /// Adds at least one chunk, which may be empty, unless no write remains.
    fn coalesce_entries(&mut self, max_chunk_bytes: usize) -> Result<(), DamagedRows> {
        let (mut buffer, mut read_bytes) = (WriteBuffer::default(), 0);
        while self.read_index < self.end.index
            && read_bytes < MAX_READ_BYTES
            && buffer.estimate_memory_bytes() < MAX_BUFFER_BYTES
        {
            read_bytes += self.read_entry(&mut buffer)?.max(MIN_ENTRY_BYTES);
        }
        let mut chunk = WriteSet::default();
        for write in buffer.iter_writes() {
            if chunk.as_bytes().len() >= max_chunk_bytes {
                self.chunks.push_back(mem::take(&mut chunk).into_bytes());
            }
            chunk.push(write);
        }
        if !chunk.is_empty() || self.read_index < self.end.index {
            self.chunks.push_back(chunk.into_bytes());
        }
        Ok(())
    }
}

impl SnapshotReader for ChangeReader {
    fn read_chunk(&mut self, max_bytes: usize) -> Option<Bytes> {
        self.try_read_chunk(max_bytes).expect("the log must retain the entries")
    }

    fn try_read_chunk(&mut self, max_bytes: usize) -> Result<Option<Bytes>, DamagedRows> {
        if self.chunks.is_empty() {
            self.coalesce_entries(max_bytes)?;
        }
        Ok(self.chunks.pop_front())
    }
}
