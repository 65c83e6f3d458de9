//! A [`LogStore`] on RocksDB's write-ahead log.

use std::{
    ops::{ControlFlow, Range},
    path::Path,
    sync::Arc,
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use rocksdb::{BlockBasedOptions, DBCompressionType, DBRecoveryMode, Options, ReadOptions};
use vatwork_types::ShardId;

use super::{
    database::{OpenError, OpenMode, build_common_options, open_database, scan_rows},
    failure::{exit_on_corruption, mark_damaged, unwrap_or_exit},
    log_keys::{
        decode_entry_index, decode_replica_shard, encode_entry_keys, encode_metadata_key,
        encode_replica_key, find_entry_indexes, get_replica_key_range,
    },
    log_writer::{LogStatistics, SharedLog, SyncCallback},
};
use crate::{LogEntry, LogRecord, LogSequence, LogStore, StoredReplica};

const MEMTABLE_BYTES: usize = 8 << 20;

/// Owns the writer thread. Dropping it syncs every submitted batch and stops the thread.
pub struct RocksLog {
    shared: Arc<SharedLog>,
    writer_thread: Option<JoinHandle<()>>,
}

/// One submitter's access to a [`RocksLog`].
pub struct RocksLogHandle {
    shared: Arc<SharedLog>,
    on_sync: SyncCallback,
}

impl RocksLog {
    pub fn open(directory: &Path, mode: OpenMode) -> Result<Self, OpenError> {
        let shared = Arc::new(SharedLog::new(open_database(directory, build_options(), mode)?));
        let writer = shared.clone();
        let writer_thread = thread::Builder::new()
            .name("log-writer".to_owned())
            .spawn(move || writer.run_writer())
            .expect("the log writer thread must start");
        Ok(Self { shared, writer_thread: Some(writer_thread) })
    }

    /// The writer thread calls `on_sync`, which must not block, after each sync that covered a
    /// batch of this handle.
    pub fn create_handle(&self, on_sync: impl Fn() + Send + Sync + 'static) -> RocksLogHandle {
        RocksLogHandle { shared: self.shared.clone(), on_sync: Arc::new(on_sync) }
    }

    /// Makes every later `open` fail with [`OpenError::Damaged`] and this `message`.
    pub fn mark_damaged(&self, message: &str) -> std::io::Result<()> {
        mark_damaged(&self.shared.database, message)
    }

    pub fn get_statistics(&self) -> LogStatistics {
        *self.shared.statistics.lock()
    }
}

impl Drop for RocksLog {
    fn drop(&mut self) {
        self.shared.close_queue();
        if let Some(writer_thread) = self.writer_thread.take() {
            writer_thread.join().expect("the log writer must not panic");
        }
    }
}

fn build_options() -> Options {
    let mut options = build_common_options();
    // The default mode silently drops everything after a damaged record.
    options.set_wal_recovery_mode(DBRecoveryMode::TolerateCorruptedTailRecords);
    options.set_write_buffer_size(MEMTABLE_BYTES);
    // Most entries are truncated without ever being read, so neither compression nor a cache pays.
    options.set_compression_type(DBCompressionType::None);
    let mut table_options = BlockBasedOptions::default();
    table_options.disable_cache();
    table_options.set_block_size(32 << 10);
    options.set_block_based_table_factory(&table_options);
    options
}

impl RocksLogHandle {
    fn get_value(&self, key: &[u8]) -> Option<Bytes> {
        let database = &self.shared.database;
        unwrap_or_exit(database, database.get(key)).map(Bytes::from)
    }
}

impl LogStore for RocksLogHandle {
    fn submit_batch(&self, records: Vec<LogRecord>) -> LogSequence {
        self.shared.enqueue_batch(records, &self.on_sync)
    }

    fn get_durable_sequence(&self) -> LogSequence {
        self.shared.get_durable_sequence()
    }

    fn list_shards(&self) -> Vec<ShardId> {
        let mut shards = Vec::new();
        scan_rows(
            &self.shared.database,
            ReadOptions::default(),
            get_replica_key_range(),
            |key, _| {
                shards.push(decode_replica_shard(key));
                ControlFlow::Continue(())
            },
        );
        shards
    }

    fn load_replica(&self, shard: ShardId) -> Option<StoredReplica> {
        let record = self.get_value(&encode_replica_key(shard))?;
        Some(StoredReplica {
            record,
            entry_indexes: find_entry_indexes(&self.shared.database, shard),
        })
    }

    fn read_entries(&self, shard: ShardId, indexes: Range<u64>, max_bytes: usize) -> Vec<LogEntry> {
        let database = &self.shared.database;
        let keys = encode_entry_keys(shard, indexes.clone());
        let mut entries = Vec::new();
        let (mut next_index, mut byte_count, mut is_complete) = (indexes.start, 0, false);
        scan_rows(database, ReadOptions::default(), keys, |key, value| {
            if decode_entry_index(key) != next_index {
                return ControlFlow::Break(());
            }
            let Ok(entry) = postcard::from_bytes::<LogEntry>(value) else {
                return ControlFlow::Break(());
            };
            byte_count += entry.payload.len();
            next_index += 1;
            entries.push(entry);
            is_complete = next_index == indexes.end || byte_count >= max_bytes;
            if is_complete { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        if !is_complete {
            exit_on_corruption(
                database,
                format!("entry index={next_index} of shard={shard} is missing or malformed"),
            );
        }
        entries
    }

    fn get_metadata(&self, key: &str) -> Option<Bytes> {
        self.get_value(&encode_metadata_key(key))
    }
}
