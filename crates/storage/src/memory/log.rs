//! An in-memory [`LogStore`] whose syncs and crashes are under the caller's control.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use parking_lot::Mutex;
use vatwork_types::ShardId;

use crate::{LogEntry, LogRecord, LogSequence, LogStore, StoredReplica};

/// A batch becomes durable, and readable, only when the caller syncs it.
#[derive(Default)]
pub struct MemoryLog(Mutex<LogState>);

#[derive(Default)]
struct LogState {
    durable: LogContents,
    durable_sequence: LogSequence,
    unsynced_batches: VecDeque<Vec<LogRecord>>,
    read_entry_count: usize,
}

#[derive(Clone, Default)]
struct LogContents {
    entries: BTreeMap<ShardId, BTreeMap<u64, LogEntry>>,
    replica_records: BTreeMap<ShardId, Bytes>,
    metadata: BTreeMap<String, Bytes>,
}

impl LogState {
    fn get_submitted_sequence(&self) -> LogSequence {
        LogSequence(self.durable_sequence.0 + self.unsynced_batches.len() as u64)
    }
}

impl LogContents {
    fn get_entry_indexes(&self, shard: ShardId) -> Option<Range<u64>> {
        let entries = self.entries.get(&shard)?;
        Some(*entries.first_key_value()?.0..entries.last_key_value()?.0 + 1)
    }

    fn apply_record(&mut self, record: LogRecord) {
        match record {
            LogRecord::Append { shard, first_index, entries } => {
                if let Some(indexes) = self.get_entry_indexes(shard) {
                    assert!(
                        (indexes.start..=indexes.end).contains(&first_index),
                        "first_index={first_index} is not adjacent to indexes={indexes:?}"
                    );
                }
                let stored_entries = self.entries.entry(shard).or_default();
                stored_entries.split_off(&first_index);
                stored_entries.extend((first_index..).zip(entries));
            }
            LogRecord::TruncatePrefix { shard, first_index } => {
                let stored_entries = self.entries.entry(shard).or_default();
                *stored_entries = stored_entries.split_off(&first_index);
            }
            LogRecord::ClearEntries { shard } => {
                self.entries.remove(&shard);
            }
            LogRecord::SetReplicaRecord { shard, record } => {
                self.replica_records.insert(shard, record);
            }
            LogRecord::SetMetadata { key, value } => {
                self.metadata.insert(key, value);
            }
        }
    }
}

impl MemoryLog {
    /// The sequence of the latest batch, durable or not.
    pub fn get_submitted_sequence(&self) -> LogSequence {
        self.0.lock().get_submitted_sequence()
    }

    /// The number of entries that have been read.
    pub fn get_read_entry_count(&self) -> usize {
        self.0.lock().read_entry_count
    }

    pub fn has_unsynced_batches(&self) -> bool {
        !self.0.lock().unsynced_batches.is_empty()
    }

    /// Makes every submitted batch up to `sequence` durable.
    pub fn sync_through(&self, sequence: LogSequence) {
        let mut state = self.0.lock();
        while state.durable_sequence < sequence
            && let Some(batch) = state.unsynced_batches.pop_front()
        {
            batch.into_iter().for_each(|record| state.durable.apply_record(record));
            state.durable_sequence.0 += 1;
        }
    }

    pub fn sync_all(&self) {
        self.sync_through(LogSequence(u64::MAX));
    }

    /// Returns an independent log with what a power loss would preserve now. Restarting from it
    /// at once models a crash; restarting from it later models a rolled-back disk.
    pub fn clone_durable(&self) -> Self {
        Self(Mutex::new(LogState { durable: self.0.lock().durable.clone(), ..LogState::default() }))
    }
}

impl LogStore for MemoryLog {
    fn submit_batch(&self, records: Vec<LogRecord>) -> LogSequence {
        let mut state = self.0.lock();
        state.unsynced_batches.push_back(records);
        state.get_submitted_sequence()
    }

    fn get_durable_sequence(&self) -> LogSequence {
        self.0.lock().durable_sequence
    }

    fn list_shards(&self) -> Vec<ShardId> {
        self.0.lock().durable.replica_records.keys().copied().collect()
    }

    fn load_replica(&self, shard: ShardId) -> Option<StoredReplica> {
        let contents = &self.0.lock().durable;
        Some(StoredReplica {
            record: contents.replica_records.get(&shard)?.clone(),
            entry_indexes: contents.get_entry_indexes(shard).unwrap_or_default(),
        })
    }

    fn read_entries(&self, shard: ShardId, indexes: Range<u64>, max_bytes: usize) -> Vec<LogEntry> {
        let mut state = self.0.lock();
        let mut entries = Vec::new();
        let mut byte_count = 0;
        for index in indexes {
            let entry = &state.durable.entries[&shard][&index];
            entries.push(entry.clone());
            byte_count += entry.payload.len();
            if byte_count >= max_bytes {
                break;
            }
        }
        state.read_entry_count += entries.len();
        entries
    }

    fn find_entry(&self, shard: ShardId, index: u64) -> Option<LogEntry> {
        self.0.lock().durable.entries.get(&shard)?.get(&index).cloned()
    }

    fn get_metadata(&self, key: &str) -> Option<Bytes> {
        self.0.lock().durable.metadata.get(key).cloned()
    }
}
