//! A [`StateStore`] on one RocksDB column family with the write-ahead log disabled. Memtables are
//! flushed in order, so a crash keeps a prefix of the writes.
//!
//! | Key | Value |
//! |---|---|
//! | shard (4 bytes, big-endian), 0 | `AppliedState` in postcard |
//! | shard, 1, row key | row value |

use std::{
    ops::{ControlFlow, Range},
    path::Path,
    sync::{
        Arc, OnceLock,
        mpsc::{self, SyncSender},
    },
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use parking_lot::Mutex;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DB, DBCompressionType, DataBlockIndexType,
    Options, ReadOptions, ReadTier, Snapshot, WriteBatch, WriteOptions, properties,
};
use vatwork_types::{
    ShardId,
    state::{RowVisitor, StateReader, Write, WriteSet},
};

use super::{
    database::{
        OpenError, OpenMode, build_common_options, convert_error, open_database, scan_rows,
        try_scan_rows,
    },
    failure::{exit_on_corruption, is_damage, unwrap_or_exit},
    garbage::{Deletions, measure_range},
    space::SpaceReclaimer,
    tombstones::{create_bounded_options, find_scan_end},
};
use crate::{AppliedState, DamagedRows, SnapshotReader, StateStore};

const APPLIED_TAG: u8 = 0;
const ROW_TAG: u8 = 1;
/// Above every key of a shard.
const END_TAG: u8 = 2;
const PREFIX_BYTES: usize = 5;

#[derive(Clone, Copy, Debug)]
pub struct StateOptions {
    pub cache_bytes: usize,
    pub memtable_bytes: usize,
}

type DamageListener = Arc<dyn Fn(ShardId, &OpenError) + Send + Sync>;

/// Dropping the store and all of its readers flushes it.
pub struct RocksState {
    database: Arc<DB>,
    options: Options,
    cache: Cache,
    cache_bytes: usize,
    write_options: WriteOptions,
    damage_listener: OnceLock<DamageListener>,
    /// Even starting a flush can wait for earlier ones, so a separate thread does it.
    flusher: Option<(SyncSender<()>, JoinHandle<()>)>,
    deletions: Arc<Mutex<Deletions>>,
    _reclaimer: SpaceReclaimer,
}

impl RocksState {
    pub fn open(
        directory: &Path,
        mode: OpenMode,
        options: StateOptions,
    ) -> Result<Self, OpenError> {
        let (cache, cache_bytes) = (Cache::new_lru_cache(options.cache_bytes), options.cache_bytes);
        let options = build_options(options, &cache);
        let database = Arc::new(open_database(directory, options.clone(), mode)?);
        let mut write_options = WriteOptions::default();
        write_options.disable_wal(true);
        let deletions = Arc::<Mutex<Deletions>>::default();
        Ok(Self {
            flusher: Some(start_flusher(database.clone())),
            _reclaimer: SpaceReclaimer::start(database.clone(), deletions.clone()),
            deletions,
            database,
            options,
            cache,
            cache_bytes,
            write_options,
            damage_listener: OnceLock::new(),
        })
    }

    /// `listener` runs on the thread that prefetches a later snapshot. Only the first call has an effect.
    pub fn set_snapshot_damage_listener(
        &self,
        listener: impl Fn(ShardId, &OpenError) + Send + Sync + 'static,
    ) {
        self.damage_listener.get_or_init(|| Arc::new(listener));
    }

    pub(super) fn get_database(&self) -> &Arc<DB> {
        &self.database
    }

    pub(super) fn get_options(&self) -> &Options {
        &self.options
    }

    /// Evicts every block that is not pinned.
    pub fn release_cache(&self) {
        let mut cache = self.cache.clone();
        cache.set_capacity(0);
        cache.set_capacity(self.cache_bytes);
    }

    /// An estimate of the disk space that the compactions which are due can take until they finish.
    /// It falls to 0 without further writes.
    pub fn estimate_compaction_bytes(&self) -> u64 {
        let get_property =
            |name| self.database.property_int_value(name).ok().flatten().unwrap_or(0);
        get_property(properties::ESTIMATE_PENDING_COMPACTION_BYTES)
            .min(get_property(properties::LIVE_SST_FILES_SIZE))
    }

    /// Clears every shard that is not in `retained_shards`.
    pub fn retain_shards(&self, retained_shards: &[ShardId]) {
        let shards = self.list_shards().into_iter();
        shards
            .filter(|shard| !retained_shards.contains(shard))
            .for_each(|shard| self.clear_shard(shard));
    }

    /// The shards that have rows.
    pub fn list_shards(&self) -> Vec<ShardId> {
        let find_successor =
            |shard: &ShardId| self.find_next_shard(encode_key(*shard, END_TAG, &[]));
        std::iter::successors(self.find_next_shard(Vec::new()), find_successor).collect()
    }

    fn find_next_shard(&self, start_key: Vec<u8>) -> Option<ShardId> {
        let keys = start_key..encode_key(ShardId(u32::MAX), END_TAG, &[]);
        let mut shard = None;
        scan_rows(&self.database, ReadOptions::default(), keys, |key, _| {
            shard = key.first_chunk().map(|&prefix| ShardId(u32::from_be_bytes(prefix)));
            ControlFlow::Break(())
        });
        shard
    }

    fn encode_write_sets(&self, shard: ShardId, write_sets: &[impl AsRef<[u8]>]) -> WriteBatch {
        let byte_count: usize = write_sets.iter().map(|write_set| write_set.as_ref().len()).sum();
        let mut batch = WriteBatch::with_capacity_bytes(byte_count + byte_count / 4 + 128);
        let mut key_buffer = encode_key(shard, ROW_TAG, &[]);
        let mut deletions = self.deletions.lock();
        let mut add_write = |write: Write<'_>| {
            key_buffer.truncate(PREFIX_BYTES);
            key_buffer.extend_from_slice(write.get_first_key());
            match write {
                Write::Put { value, .. } | Write::Insert { value, .. } => {
                    batch.put(&key_buffer, value)
                }
                Write::Delete { .. } => {
                    deletions.record_key(&key_buffer);
                    batch.delete(&key_buffer);
                }
                Write::DeleteRange { start, end } if start < end => {
                    let end = encode_key(shard, ROW_TAG, end);
                    deletions.record_range(&self.database, &key_buffer, &end);
                    batch.delete_range(&key_buffer, &end);
                }
                Write::DeleteRange { .. } => {}
            }
        };
        for write_set in write_sets {
            if let Err(error) = WriteSet::visit_writes(write_set.as_ref(), &mut add_write) {
                exit_on_corruption(self.database.path(), error);
            }
        }
        batch
    }

    fn write_batch(&self, batch: WriteBatch) {
        unwrap_or_exit(&self.database, self.database.write_opt(batch, &self.write_options));
    }

    fn read_applied_state(&self, shard: ShardId, tier: ReadTier) -> Option<AppliedState> {
        let mut options = ReadOptions::default();
        options.set_read_tier(tier);
        let result = self.database.get_pinned_opt(encode_key(shard, APPLIED_TAG, &[]), &options);
        let applied = postcard::from_bytes(&unwrap_or_exit(&self.database, result)?);
        Some(applied.unwrap_or_else(|error| exit_on_corruption(self.database.path(), error)))
    }
}

impl Drop for RocksState {
    fn drop(&mut self) {
        if let Some((requests, flush_thread)) = self.flusher.take() {
            drop(requests);
            flush_thread.join().expect("the flush thread must not panic");
        }
    }
}

fn build_options(sizes: StateOptions, cache: &Cache) -> Options {
    let mut options = build_common_options();
    options.set_write_buffer_size(sizes.memtable_bytes);
    // Each flush spans all tables, so each compaction of level 0 rewrites the whole base level.
    // Small files let deeper compactions skip the ranges in which nothing changed.
    options.set_target_file_size_base(4 << 20);
    options.set_target_file_size_multiplier(2);
    options.set_max_bytes_for_level_base(sizes.memtable_bytes as u64);
    // One flush and one compaction at a time.
    options.set_max_background_jobs(2);
    options.set_memtable_prefix_bloom_ratio(0.02);
    options.set_memtable_whole_key_filtering(true);
    // Level 0 is short-lived; the last element applies to every deeper level.
    options.set_compression_per_level(&[DBCompressionType::None, DBCompressionType::Lz4]);
    options.set_block_based_table_factory(&build_table_options(cache));
    options
}

/// Indexes and filters are partitioned and live in `cache`, so memory does not grow with the data.
/// Only their top levels, and those of level 0, which every read consults, are pinned.
fn build_table_options(cache: &Cache) -> BlockBasedOptions {
    let mut options = BlockBasedOptions::default();
    options.set_block_cache(cache);
    options.set_bloom_filter(10.0, false);
    options.set_data_block_index_type(DataBlockIndexType::BinaryAndHash);
    options.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    options.set_partition_filters(true);
    options.set_cache_index_and_filter_blocks(true);
    options.set_cache_index_and_filter_blocks_with_high_priority(true);
    options.set_pin_top_level_index_and_filter(true);
    options.set_pin_l0_filter_and_index_blocks_in_cache(true);
    options
}

fn start_flusher(database: Arc<DB>) -> (SyncSender<()>, JoinHandle<()>) {
    let (sender, requests) = mpsc::sync_channel(1);
    let flush_thread = thread::Builder::new()
        .name("state-flusher".to_owned())
        .spawn(move || requests.iter().for_each(|()| unwrap_or_exit(&database, database.flush())))
        .expect("the flush thread must start");
    (sender, flush_thread)
}

fn encode_key(shard: ShardId, tag: u8, suffix: &[u8]) -> Vec<u8> {
    [&shard.0.to_be_bytes()[..], &[tag], suffix].concat()
}

pub(super) fn get_shard_keys(shard: ShardId) -> Range<Vec<u8>> {
    encode_key(shard, APPLIED_TAG, &[])..encode_key(shard, END_TAG, &[])
}

pub(super) fn is_malformed_applied_state(key: &[u8], value: &[u8]) -> bool {
    key.get(PREFIX_BYTES - 1) == Some(&APPLIED_TAG)
        && postcard::from_bytes::<AppliedState>(value).is_err()
}

impl StateStore for RocksState {
    fn apply_write_sets(&self, shard: ShardId, write_sets: &[Bytes], applied: &AppliedState) {
        let mut batch = self.encode_write_sets(shard, write_sets);
        let value = postcard::to_stdvec(applied).expect("writing to a Vec cannot fail");
        batch.put(encode_key(shard, APPLIED_TAG, &[]), value);
        self.write_batch(batch);
    }

    fn get_applied_state(&self, shard: ShardId) -> Option<AppliedState> {
        self.read_applied_state(shard, ReadTier::All)
    }

    fn create_reader(&self, shard: ShardId) -> Box<dyn StateReader + Send> {
        Box::new(RocksReader {
            database: self.database.clone(),
            shard,
            options: ReadOptions::default(),
        })
    }

    fn get_flushed_index(&self, shard: ShardId) -> u64 {
        self.read_applied_state(shard, ReadTier::Persisted).map_or(0, |applied| applied.index)
    }

    fn request_flush(&self) {
        if let Some((requests, _)) = &self.flusher {
            // A full channel holds a request that has not started, which covers this one.
            let _ = requests.try_send(());
        }
    }

    fn estimate_shard_bytes(&self, shard: ShardId) -> u64 {
        let keys = get_shard_keys(shard);
        measure_range(&self.database, &keys.start, &keys.end)
    }

    fn open_snapshot(&self, shard: ShardId) -> Box<dyn SnapshotReader> {
        let snapshot = OwnedSnapshot::new(self.database.clone(), |database| database.snapshot());
        let (next_key, damage_listener) =
            (encode_key(shard, ROW_TAG, &[]), self.damage_listener.get().cloned());
        Box::new(RocksSnapshot { snapshot, shard, next_key, damage_listener })
    }

    fn write_snapshot_chunk(&self, shard: ShardId, chunk: &[u8]) {
        self.write_batch(self.encode_write_sets(shard, &[chunk]));
    }

    fn clear_shard(&self, shard: ShardId) {
        let mut batch = WriteBatch::default();
        let keys = get_shard_keys(shard);
        self.deletions.lock().record_range(&self.database, &keys.start, &keys.end);
        batch.delete_range(keys.start, keys.end);
        self.write_batch(batch);
    }
}

struct RocksReader {
    database: Arc<DB>,
    shard: ShardId,
    options: ReadOptions,
}

impl StateReader for RocksReader {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let result = self.database.get_opt(encode_key(self.shard, ROW_TAG, key), &self.options);
        unwrap_or_exit(&self.database, result)
    }

    fn get_uncached(&self, key: &[u8]) -> Option<Vec<u8>> {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        let result = self.database.get_opt(encode_key(self.shard, ROW_TAG, key), &options);
        unwrap_or_exit(&self.database, result)
    }

    fn find_scan_end(&self, start: &[u8], end: &[u8], row_count: usize) -> Option<Vec<u8>> {
        let [start, end] = [start, end].map(|key| encode_key(self.shard, ROW_TAG, key));
        Some(
            find_scan_end(&self.database, &start[..]..&end[..], row_count)?.split_off(PREFIX_BYTES),
        )
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
        self.scan_with_options(ReadOptions::default(), (start, end), visit);
    }

    fn try_scan(&self, range: (&[u8], &[u8]), _: usize, visit: &mut RowVisitor<'_>) -> bool {
        self.scan_with_options(create_bounded_options(), range, visit)
    }
}

impl RocksReader {
    fn scan_with_options(
        &self,
        options: ReadOptions,
        (start, end): (&[u8], &[u8]),
        visit: &mut RowVisitor<'_>,
    ) -> bool {
        let keys = encode_key(self.shard, ROW_TAG, start)..encode_key(self.shard, ROW_TAG, end);
        scan_rows(&self.database, options, keys, |key, value| visit(&key[PREFIX_BYTES..], value))
    }
}

self_cell::self_cell! {
    struct OwnedSnapshot {
        owner: Arc<DB>,
        #[covariant]
        dependent: Snapshot,
    }
}

/// Uses a new iterator for each chunk, because an open iterator keeps flushed memtables in memory.
struct RocksSnapshot {
    snapshot: OwnedSnapshot,
    shard: ShardId,
    next_key: Vec<u8>,
    damage_listener: Option<DamageListener>,
}

impl SnapshotReader for RocksSnapshot {
    fn read_chunk(&mut self, max_bytes: usize) -> Option<Bytes> {
        let result = self.scan_chunk(max_bytes);
        unwrap_or_exit(self.snapshot.borrow_owner(), result)
    }

    fn try_read_chunk(&mut self, max_bytes: usize) -> Result<Option<Bytes>, DamagedRows> {
        let result = self.scan_chunk(max_bytes);
        let database = self.snapshot.borrow_owner();
        match (result, &self.damage_listener) {
            (Err(error), Some(listener)) if is_damage(&error) => {
                listener(self.shard, &convert_error(database.path(), error));
                Err(DamagedRows)
            }
            (result, _) => Ok(unwrap_or_exit(database, result)),
        }
    }
}

impl RocksSnapshot {
    /// After an error, the next call starts at the same key, so that it cannot pass for the end.
    fn scan_chunk(&mut self, max_bytes: usize) -> Result<Option<Bytes>, rocksdb::Error> {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.snapshot.borrow_dependent());
        options.fill_cache(false);
        let mut next_key = encode_key(self.shard, END_TAG, &[]);
        let keys = self.next_key.clone()..next_key.clone();
        let mut chunk = WriteSet::default();
        try_scan_rows(self.snapshot.borrow_owner(), options, keys, |key, value| {
            chunk.push(Write::Put { key: &key[PREFIX_BYTES..], value });
            if chunk.as_bytes().len() < max_bytes {
                return ControlFlow::Continue(());
            }
            next_key = [key, &[0]].concat();
            ControlFlow::Break(())
        })?;
        self.next_key = next_key;
        Ok((!chunk.is_empty()).then(|| chunk.into_bytes()))
    }
}
