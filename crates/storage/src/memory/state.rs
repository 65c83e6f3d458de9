//! An in-memory [`StateStore`] whose flushes and crashes are under the caller's control.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use vatwork_types::{
    ShardId,
    state::{RowVisitor, StateReader, Write, WriteSet},
};

use crate::{AppliedState, SnapshotReader, StateStore};

/// Copied on write, so that a flush or a snapshot only clones the pointer.
type Rows = Arc<BTreeMap<Bytes, Bytes>>;

/// Writes become durable only when the caller flushes them.
#[derive(Default)]
pub struct MemoryState(Arc<Mutex<StoreContents>>);

#[derive(Default)]
struct StoreContents {
    current: BTreeMap<ShardId, ShardContents>,
    flushed: BTreeMap<ShardId, ShardContents>,
    is_flush_requested: bool,
    /// Set while background work is blocked: the number of chunks written since then.
    blocked_chunk_count: Option<usize>,
}

#[derive(Clone, Default)]
struct ShardContents {
    rows: Rows,
    applied: Option<AppliedState>,
}

impl StoreContents {
    fn get_rows(&self, shard: ShardId) -> Rows {
        self.current.get(&shard).map(|contents| contents.rows.clone()).unwrap_or_default()
    }
}

impl ShardContents {
    fn apply_write_set(&mut self, encoded: &[u8]) {
        let rows = Arc::make_mut(&mut self.rows);
        let result = WriteSet::visit_writes(encoded, |write| match write {
            Write::Put { key, value } => {
                rows.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
            }
            Write::Insert { key, value } => {
                let old = rows.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
                assert!(old.is_none(), "inserted key={key:?} was present");
            }
            Write::Delete { key } => {
                rows.remove(key);
            }
            Write::DeleteRange { start, end } => {
                let range = Bytes::copy_from_slice(start)..Bytes::copy_from_slice(end.max(start));
                rows.extract_if(range, |_, _| true).for_each(drop);
            }
        });
        result.expect("a replicated write set must be well formed");
    }
}

impl MemoryState {
    /// Whether `request_flush` was called since the latest flush.
    pub fn is_flush_requested(&self) -> bool {
        self.0.lock().is_flush_requested
    }

    /// While blocked, no snapshot chunk is prefetched, and each written one counts as pending.
    pub fn set_background_work_blocked(&self, is_blocked: bool) {
        self.0.lock().blocked_chunk_count = is_blocked.then_some(0);
    }

    /// Makes every write durable.
    pub fn flush_all(&self) {
        let mut contents = self.0.lock();
        contents.flushed = contents.current.clone();
        contents.is_flush_requested = false;
    }

    /// Returns an independent store with what a power loss would preserve now. Restarting from it
    /// at once models a crash; restarting from it later models a rolled-back disk.
    pub fn clone_durable(&self) -> Self {
        let flushed = self.0.lock().flushed.clone();
        let contents =
            StoreContents { current: flushed.clone(), flushed, ..StoreContents::default() };
        Self(Arc::new(Mutex::new(contents)))
    }
}

impl StateStore for MemoryState {
    fn apply_write_sets(&self, shard: ShardId, write_sets: &[Bytes], applied: &AppliedState) {
        let mut store = self.0.lock();
        let contents = store.current.entry(shard).or_default();
        write_sets.iter().for_each(|write_set| contents.apply_write_set(write_set));
        contents.applied = Some(applied.clone());
    }

    fn get_applied_state(&self, shard: ShardId) -> Option<AppliedState> {
        self.0.lock().current.get(&shard)?.applied.clone()
    }

    fn create_reader(&self, shard: ShardId) -> Box<dyn StateReader + Send> {
        Box::new(MemoryReader { store: self.0.clone(), shard })
    }

    fn get_flushed_index(&self, shard: ShardId) -> u64 {
        let store = self.0.lock();
        let applied = store.flushed.get(&shard).and_then(|contents| contents.applied.as_ref());
        applied.map_or(0, |applied| applied.index)
    }

    fn request_flush(&self) {
        self.0.lock().is_flush_requested = true;
    }

    fn estimate_shard_bytes(&self, shard: ShardId) -> u64 {
        let rows = self.0.lock().get_rows(shard);
        rows.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }

    fn open_snapshot(&self, shard: ShardId) -> Box<dyn SnapshotReader> {
        let rows = self.0.lock().get_rows(shard);
        Box::new(MemorySnapshot { store: self.0.clone(), rows, start: Bound::Unbounded })
    }

    fn write_snapshot_chunk(&self, shard: ShardId, chunk: &[u8]) {
        let mut store = self.0.lock();
        store.current.entry(shard).or_default().apply_write_set(chunk);
        store.blocked_chunk_count = store.blocked_chunk_count.map(|count| count + 1);
    }

    fn count_pending_writes(&self, _shard: ShardId) -> usize {
        self.0.lock().blocked_chunk_count.unwrap_or(0)
    }

    fn clear_shard(&self, shard: ShardId) {
        self.0.lock().current.remove(&shard);
    }
}

struct MemoryReader {
    store: Arc<Mutex<StoreContents>>,
    shard: ShardId,
}

impl StateReader for MemoryReader {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.store.lock().current.get(&self.shard)?.rows.get(key).map(|value| value.to_vec())
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
        // The lock is released before `visit` runs, because `visit` may read too.
        let rows = self.store.lock().get_rows(self.shard);
        let bounds = (Bound::Included(start), Bound::Excluded(end.max(start)));
        let _ = rows.range::<[u8], _>(bounds).try_for_each(|(key, value)| visit(key, value));
    }
}

struct MemorySnapshot {
    store: Arc<Mutex<StoreContents>>,
    rows: Rows,
    start: Bound<Bytes>,
}

impl SnapshotReader for MemorySnapshot {
    fn read_chunk(&mut self, max_bytes: usize) -> Option<Bytes> {
        let mut chunk = WriteSet::default();
        for (key, value) in self.rows.range((self.start.clone(), Bound::Unbounded)) {
            chunk.push(Write::Put { key, value });
            self.start = Bound::Excluded(key.clone());
            if chunk.as_bytes().len() >= max_bytes {
                break;
            }
        }
        (!chunk.is_empty()).then(|| chunk.into_bytes())
    }

    fn prefetch_chunk(&mut self, _max_bytes: usize) -> bool {
        self.store.lock().blocked_chunk_count.is_none()
    }
}
