//! The log's only writing thread. It combines every waiting batch into one write and one sync.

use std::{
    collections::BTreeMap,
    mem,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use rocksdb::{DB, WriteBatch, WriteOptions};
use vatwork_types::ShardId;

use super::{
    failure::unwrap_or_exit,
    log_keys::{encode_entry_key, encode_metadata_key, encode_replica_key, find_entry_indexes},
};
use crate::{LogEntry, LogRecord, LogSequence};

/// Called on the writer thread after a sync. It must not block.
pub(super) type SyncCallback = Arc<dyn Fn() + Send + Sync>;

/// Totals since the log was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogStatistics {
    pub sync_count: u64,
    pub written_bytes: u64,
    pub write_duration: Duration,
}

/// What the writer thread shares with submitters and readers.
pub(super) struct SharedLog {
    pub database: DB,
    pub statistics: Mutex<LogStatistics>,
    queue: Mutex<Queue>,
    queue_changed: Condvar,
    durable_sequence: AtomicU64,
}

/// Replication bounds the unsynced bytes, and thereby this queue.
#[derive(Default)]
struct Queue {
    group: CommitGroup,
    submitted_sequence: LogSequence,
    is_closed: bool,
}

#[derive(Default)]
struct CommitGroup {
    batches: Vec<Vec<LogRecord>>,
    /// One for each distinct submitter.
    callbacks: Vec<SyncCallback>,
}

impl SharedLog {
    pub(super) fn new(database: DB) -> Self {
        Self {
            database,
            statistics: Mutex::default(),
            queue: Mutex::default(),
            queue_changed: Condvar::new(),
            durable_sequence: AtomicU64::new(0),
        }
    }

    pub(super) fn enqueue_batch(
        &self,
        records: Vec<LogRecord>,
        on_sync: &SyncCallback,
    ) -> LogSequence {
        let mut queue = self.queue.lock();
        queue.group.batches.push(records);
        if !queue.group.callbacks.iter().any(|callback| Arc::ptr_eq(callback, on_sync)) {
            queue.group.callbacks.push(on_sync.clone());
        }
        queue.submitted_sequence.0 += 1;
        self.queue_changed.notify_one();
        queue.submitted_sequence
    }

    pub(super) fn get_durable_sequence(&self) -> LogSequence {
        LogSequence(self.durable_sequence.load(Ordering::Acquire))
    }

    /// Makes `run_writer` return once the queue is empty.
    pub(super) fn close_queue(&self) {
        self.queue.lock().is_closed = true;
        self.queue_changed.notify_one();
    }

    pub(super) fn run_writer(&self) {
        let mut encoder = BatchEncoder::new(&self.database);
        let mut options = WriteOptions::default();
        options.set_sync(true);
        while let Some((group, sequence)) = self.wait_for_group() {
            group.batches.into_iter().flatten().for_each(|record| encoder.add_record(record));
            let batch = mem::take(&mut encoder.batch);
            let (byte_count, start_time) = (batch.size_in_bytes(), Instant::now());
            unwrap_or_exit(&self.database, self.database.write_opt(batch, &options));
            self.record_sync(byte_count, start_time.elapsed());
            self.durable_sequence.store(sequence.0, Ordering::Release);
            group.callbacks.iter().for_each(|callback| callback());
        }
    }

    fn wait_for_group(&self) -> Option<(CommitGroup, LogSequence)> {
        let mut queue = self.queue.lock();
        self.queue_changed
            .wait_while(&mut queue, |queue| queue.group.batches.is_empty() && !queue.is_closed);
        (!queue.group.batches.is_empty())
            .then(|| (mem::take(&mut queue.group), queue.submitted_sequence))
    }

    fn record_sync(&self, byte_count: usize, duration: Duration) {
        let mut statistics = self.statistics.lock();
        statistics.sync_count += 1;
        statistics.written_bytes += byte_count as u64;
        statistics.write_duration += duration;
    }
}

/// Translates records into RocksDB operations.
struct BatchEncoder<'a> {
    database: &'a DB,
    batch: WriteBatch,
    /// Each shard's entries once `batch` is written. With it, an ordinary append needs no range
    /// deletion.
    entry_indexes: BTreeMap<ShardId, Range<u64>>,
}

impl<'a> BatchEncoder<'a> {
    fn new(database: &'a DB) -> Self {
        Self { database, batch: WriteBatch::default(), entry_indexes: BTreeMap::new() }
    }

    fn add_record(&mut self, record: LogRecord) {
        match record {
            LogRecord::Append { shard, first_index, entries } => {
                self.retain_entries(shard, 0..first_index);
                self.append_entries(shard, first_index, &entries);
            }
            LogRecord::TruncatePrefix { shard, first_index } => {
                self.retain_entries(shard, first_index..u64::MAX);
            }
            LogRecord::ClearEntries { shard } => self.retain_entries(shard, 0..0),
            LogRecord::SetReplicaRecord { shard, record } => {
                self.batch.put(encode_replica_key(shard), record);
            }
            LogRecord::SetMetadata { key, value } => {
                self.batch.put(encode_metadata_key(&key), value)
            }
        }
    }

    fn get_entry_indexes(&mut self, shard: ShardId) -> &mut Range<u64> {
        self.entry_indexes.entry(shard).or_insert_with(|| find_entry_indexes(self.database, shard))
    }

    fn retain_entries(&mut self, shard: ShardId, retained: Range<u64>) {
        let indexes = self.get_entry_indexes(shard);
        let Range { start: old_start, end: old_end } = *indexes;
        let start = retained.start.clamp(old_start, old_end);
        let end = retained.end.clamp(start, old_end);
        *indexes = start..end;
        for discarded in [old_start..start, end..old_end] {
            if !discarded.is_empty() {
                let start_key = encode_entry_key(shard, discarded.start);
                self.batch.delete_range(start_key, encode_entry_key(shard, discarded.end));
            }
        }
    }

    fn append_entries(&mut self, shard: ShardId, first_index: u64, entries: &[LogEntry]) {
        let indexes = self.get_entry_indexes(shard);
        if indexes.is_empty() {
            indexes.start = first_index;
        }
        indexes.end = first_index + entries.len() as u64;
        let mut value = Vec::new();
        for (index, entry) in (first_index..).zip(entries) {
            value.clear();
            postcard::to_io(entry, &mut value).expect("writing to a Vec cannot fail");
            self.batch.put(encode_entry_key(shard, index), &value);
        }
    }
}
