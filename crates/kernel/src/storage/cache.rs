//! A bounded write-back cache of one table's decoded rows.
//!
//! A row that is inserted and removed between two flushes is never encoded, and a row whose
//! encoding did not change is not written.

use std::{collections::VecDeque, hash::BuildHasher};

use hashbrown::HashTable;
use slab::Slab;
use smallvec::SmallVec;
use vatwork_types::{hashing::ProcessSeed, state::Overlay};

use super::{
    Key, decode, encode_into,
    reference_counts::{ReferenceCounts, is_counted_table},
};

/// Estimated cost of a read that misses the cache.
const READ_COST_NS: u64 = 4000;
/// Estimated cost of encoding, replicating and applying a row.
const WRITE_COST_NS: u64 = 300;

/// A created row of a bulk table that is not used again leaves after this many later ones.
const MAX_CREATED_ROW_COUNT: usize = 256;
/// A slab of more slots than this is compacted once it is mostly vacant.
const MAX_SPARSE_SLOT_COUNT: usize = 4096;

/// The encodings of table entries, promises and small elements need no allocation.
type StoredValue = SmallVec<[u8; 48]>;

/// What all caches share.
pub struct Backend {
    pub overlay: Overlay,
    /// Estimated CPU time so far. The kernel has no clock, so it budgets slices with this.
    pub cost_ns: u64,
    /// `None` until a count is needed.
    pub reference_counts: Option<ReferenceCounts>,
    key_buffer: Vec<u8>,
    value_buffer: Vec<u8>,
}

impl Backend {
    pub fn new(overlay: Overlay) -> Self {
        let (key_buffer, value_buffer) = Default::default();
        Self { overlay, cost_ns: 0, reference_counts: None, key_buffer, value_buffer }
    }

    #[inline]
    fn find_reference_counts<K: Key>(&mut self) -> Option<&mut ReferenceCounts> {
        self.reference_counts.as_mut().filter(|_| const { is_counted_table::<K>() })
    }

    /// `row` has become clean if `delta` is 1, and has ceased to be if it is -1.
    #[inline]
    fn count_references<K: Key>(&mut self, key: &K, row: Option<&K::Row>, delta: i64) {
        if let Some((counts, row)) = self.find_reference_counts::<K>().zip(row) {
            counts.adjust_row(key, row, delta);
        }
    }

    fn buffer_key<K: Key>(&mut self, key: &K) {
        self.key_buffer.clear();
        self.key_buffer.push(K::TAG);
        key.write_to(&mut self.key_buffer);
    }

    fn read_value<K: Key>(&mut self, key: &K) -> Option<StoredValue> {
        self.buffer_key(key);
        let value = self.overlay.get(&self.key_buffer).map(|value| value.into_owned().into());
        self.cost_ns += READ_COST_NS + value.as_ref().map_or(0, StoredValue::len) as u64;
        value
    }

    fn delete_value<K: Key>(&mut self, key: &K) {
        self.buffer_key(key);
        self.cost_ns += WRITE_COST_NS;
        self.overlay.delete(&self.key_buffer);
    }
}

struct CachedRow<K: Key> {
    key: K,
    hash: u64,
    /// `None` if the row is known to be absent.
    row: Option<K::Row>,
    /// What the overlay shows for this key.
    stored: Option<StoredValue>,
    is_dirty: bool,
    /// Used since eviction last examined it.
    is_referenced: bool,
}

impl<K: Key> CachedRow<K> {
    /// The decoded row is assumed to be as large as its encoding.
    fn estimate_bytes(&self) -> usize {
        size_of::<Self>() + self.stored.as_ref().map_or(0, |stored| 2 * stored.len())
    }

    fn write_back(&mut self, backend: &mut Backend) {
        self.is_dirty = false;
        backend.count_references(&self.key, self.row.as_ref(), 1);
        let Some(row) = &self.row else {
            if self.stored.take().is_some() {
                backend.delete_value(&self.key);
            }
            return;
        };
        backend.value_buffer.clear();
        encode_into(row, &mut backend.value_buffer);
        if self.stored.as_deref() == Some(&backend.value_buffer[..]) {
            return;
        }
        backend.buffer_key(&self.key);
        let Backend { overlay, key_buffer, value_buffer, .. } = backend;
        match self.stored {
            Some(_) => overlay.put(key_buffer, &value_buffer),
            None => overlay.insert_new(key_buffer, &value_buffer),
        }
        match &mut self.stored {
            Some(stored) if stored.len() == value_buffer.len() => {
                stored.copy_from_slice(value_buffer)
            }
            stored => *stored = Some(StoredValue::from_slice(value_buffer)),
        }
    }
}

/// Rows lie in a slab, which reuses the latest vacant slot, so short-lived rows stay in the CPU's
/// cache. Eviction is by the clock algorithm. Most created rows of a bulk table are not read for a
/// long time, so they leave early and displace nothing.
pub struct TableCache<K: Key> {
    rows: Slab<Box<CachedRow<K>>>,
    /// The indexes of `rows`.
    table: HashTable<u32>,
    /// The latest row accessed. Most accesses repeat it, and so need no hash.
    latest_index: usize,
    estimated_bytes: usize,
    /// May hold indexes of rows that are no longer dirty.
    dirty_indexes: Vec<usize>,
    /// Indexes and hashes, oldest first. May hold rows that are no longer cached.
    created_rows: VecDeque<(usize, u64)>,
    eviction_index: usize,
}

impl<K: Key> Default for TableCache<K> {
    fn default() -> Self {
        let (rows, table, dirty_indexes, created_rows) = Default::default();
        let (latest_index, estimated_bytes, eviction_index) = (0, 0, 0);
        Self {
            rows,
            table,
            latest_index,
            estimated_bytes,
            dirty_indexes,
            created_rows,
            eviction_index,
        }
    }
}

/// Why a row is accessed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
    /// A write to a row that the caller knows to be absent, which saves the read.
    Create,
}

impl<K: Key> TableCache<K> {
    /// Returns the index of the row of `key`, or else the key's hash.
    fn find_index(&mut self, key: &K) -> Result<usize, u64> {
        if self.rows.get(self.latest_index).is_none_or(|cached| cached.key != *key) {
            let hash = ProcessSeed.hash_one(key);
            let index = self.table.find(hash, |index| self.rows[*index as usize].key == *key);
            self.latest_index = *index.ok_or(hash)? as usize;
        }
        Ok(self.latest_index)
    }

    fn insert_row(&mut self, key: K, hash: u64, stored: Option<StoredValue>) -> usize {
        let row = stored.as_deref().map(decode);
        let cached = CachedRow { key, hash, row, stored, is_dirty: false, is_referenced: false };
        self.estimated_bytes += cached.estimate_bytes();
        self.latest_index = self.rows.insert(Box::new(cached));
        let index = self.latest_index.try_into().expect("a cache has fewer than 2^32 rows");
        self.table.insert_unique(hash, index, |index| self.rows[*index as usize].hash);
        self.latest_index
    }

    fn take_row(&mut self, index: usize) -> Box<CachedRow<K>> {
        let cached = &self.rows[index];
        self.estimated_bytes -= cached.estimate_bytes();
        let entry = self.table.find_entry(cached.hash, |other| *other as usize == index);
        entry.expect("cached row is in the table").remove();
        self.rows.remove(index)
    }

    #[inline]
    fn use_row(
        &mut self,
        backend: &mut Backend,
        index: usize,
        access: Access,
    ) -> &mut Option<K::Row> {
        let cached = &mut self.rows[index];
        cached.is_referenced = true;
        if access != Access::Read && !std::mem::replace(&mut cached.is_dirty, true) {
            backend.cost_ns += WRITE_COST_NS;
            backend.count_references(&cached.key, cached.row.as_ref(), -1);
            self.dirty_indexes.push(index);
        }
        &mut cached.row
    }

    #[inline(never)]
    fn load_row(&mut self, backend: &mut Backend, key: K, hash: u64, access: Access) -> usize {
        let may_exist = !K::IS_RESIDENT && access != Access::Create;
        let stored = may_exist.then(|| backend.read_value(&key)).flatten();
        self.insert_row(key, hash, stored)
    }

    #[inline]
    pub fn access_row(
        &mut self,
        backend: &mut Backend,
        key: K,
        access: Access,
    ) -> &mut Option<K::Row> {
        let index =
            self.find_index(&key).unwrap_or_else(|hash| self.load_row(backend, key, hash, access));
        self.use_row(backend, index, access)
    }

    /// Like `access_row`, but keeps misses out of a resident table's cache.
    #[inline]
    pub fn access_existing(
        &mut self,
        backend: &mut Backend,
        key: K,
        access: Access,
    ) -> Option<&mut K::Row> {
        if !K::IS_RESIDENT {
            return self.access_row(backend, key, access).as_mut();
        }
        let index = self.find_index(&key).ok()?;
        self.use_row(backend, index, access).as_mut()
    }

    /// `key` must not be cached.
    pub fn preload_row(&mut self, key: K, stored: &[u8]) {
        let hash = self.find_index(&key).expect_err("a table is loaded before any access");
        self.insert_row(key, hash, Some(StoredValue::from_slice(stored)));
    }

    pub fn remove_row(&mut self, backend: &mut Backend, key: &K) -> Option<K::Row> {
        let (is_stored, is_dirty, row) = match self.find_index(key) {
            Ok(index) => {
                let cached = self.take_row(index);
                (cached.stored.is_some(), cached.is_dirty, cached.row)
            }
            Err(_) if K::IS_RESIDENT => return None,
            Err(_) => (true, false, Some(decode(&backend.read_value(key)?))),
        };
        backend.count_references(key, row.as_ref().filter(|_| !is_dirty), -1);
        if is_stored {
            backend.delete_value(key);
        }
        row
    }

    /// Like `remove_row`, but reads the row only if its references are counted.
    pub fn delete_row(&mut self, backend: &mut Backend, key: &K) {
        if backend.find_reference_counts::<K>().is_some() {
            self.remove_row(backend, key);
        } else if self
            .find_index(key)
            .ok()
            .is_none_or(|index| self.take_row(index).stored.is_some())
        {
            backend.delete_value(key);
        }
    }

    /// Like `access_row` with [`Access::Create`], but writes `row` to the overlay without caching it.
    pub fn insert_uncached(&mut self, backend: &mut Backend, key: K, row: K::Row) {
        if let Ok(index) = self.find_index(&key) {
            *self.use_row(backend, index, Access::Create) = Some(row);
            return;
        }
        backend.cost_ns += WRITE_COST_NS;
        backend.count_references(&key, Some(&row), 1);
        backend.buffer_key(&key);
        backend.value_buffer.clear();
        encode_into(&row, &mut backend.value_buffer);
        backend.overlay.insert_new(&backend.key_buffer, &backend.value_buffer);
    }

    /// Like `insert_uncached`, for a row that is encoded and has no counted reference.
    pub fn put_encoded(&mut self, backend: &mut Backend, encoded_key: &[u8], value: &[u8]) {
        let key = K::from_bytes(encoded_key);
        if K::IS_RESIDENT || self.find_index(&key).is_ok() {
            *self.access_row(backend, key, Access::Write) = Some(decode(value));
        } else {
            backend.cost_ns += WRITE_COST_NS;
            backend.overlay.put(encoded_key, value);
        }
    }

    pub fn has_row(&mut self, key: &K) -> bool {
        self.find_index(key).is_ok()
    }

    /// Saves the read of a row that the overlay is known to lack.
    pub fn mark_absent(&mut self, key: K) {
        if let Err(hash) = self.find_index(&key) {
            self.insert_row(key, hash, None);
        }
    }

    /// Caches a row that a scan has just returned. Unless it is used, it leaves as a created row does.
    pub fn cache_scanned_row(&mut self, backend: &mut Backend, key: &K, row: &K::Row) {
        if let Err(hash) = self.find_index(key) {
            backend.value_buffer.clear();
            encode_into(row, &mut backend.value_buffer);
            let stored = StoredValue::from_slice(&backend.value_buffer);
            let index = self.insert_row(key.clone(), hash, Some(stored));
            self.created_rows.push_back((index, hash));
        }
    }

    pub fn evict_row(&mut self, backend: &mut Backend, key: &K) {
        if let Ok(index) = self.find_index(key) {
            self.evict_index(backend, index);
        }
    }

    fn evict_index(&mut self, backend: &mut Backend, index: usize) {
        let mut cached = self.take_row(index);
        if cached.is_dirty {
            cached.write_back(backend);
        }
    }

    /// Writes the changed rows to the overlay. Each batch calls this for every table, and most have
    /// nothing to write.
    #[inline]
    pub fn flush(&mut self, backend: &mut Backend) {
        if !self.dirty_indexes.is_empty() || self.created_rows.len() > MAX_CREATED_ROW_COUNT {
            self.write_dirty_rows(backend);
        }
    }

    #[inline(never)]
    fn write_dirty_rows(&mut self, backend: &mut Backend) {
        for index in self.dirty_indexes.drain(..) {
            if let Some(cached) = self.rows.get_mut(index).filter(|cached| cached.is_dirty) {
                self.estimated_bytes -= cached.estimate_bytes();
                if K::IS_BULK && cached.stored.is_none() {
                    cached.is_referenced = false;
                    self.created_rows.push_back((index, cached.hash));
                }
                cached.write_back(backend);
                self.estimated_bytes += cached.estimate_bytes();
            }
        }
        while self.created_rows.len() > MAX_CREATED_ROW_COUNT
            && let Some((index, hash)) = self.created_rows.pop_front()
        {
            if self
                .rows
                .get(index)
                .is_some_and(|cached| cached.hash == hash && !cached.is_referenced)
            {
                self.take_row(index);
            }
        }
    }

    pub fn get_evictable_bytes(&self) -> usize {
        if K::IS_RESIDENT { 0 } else { self.estimated_bytes }
    }

    /// Frees as much as was added since the previous call, so the caller's slices bound its work.
    #[inline]
    pub fn evict(&mut self, backend: &mut Backend, limit_bytes: usize) {
        if self.get_evictable_bytes() > limit_bytes || self.rows.capacity() > MAX_SPARSE_SLOT_COUNT
        {
            self.evict_and_compact_rows(backend, limit_bytes);
        }
    }

    #[inline(never)]
    fn evict_and_compact_rows(&mut self, backend: &mut Backend, limit_bytes: usize) {
        let is_full = self.get_evictable_bytes() > limit_bytes;
        while self.get_evictable_bytes() > limit_bytes {
            let index = self.eviction_index;
            self.eviction_index = if index + 1 < self.rows.capacity() { index + 1 } else { 0 };
            let Some(cached) = self.rows.get_mut(index) else { continue };
            if !std::mem::take(&mut cached.is_referenced) {
                self.evict_index(backend, index);
            }
        }
        // Vacant slots serve the next burst, which a full cache cannot hold.
        let max_slot_count = MAX_SPARSE_SLOT_COUNT.max(8 * self.rows.len());
        if self.rows.capacity() > if is_full { max_slot_count / 3 } else { max_slot_count } {
            self.compact_rows(backend);
        }
    }

    fn compact_rows(&mut self, backend: &mut Backend) {
        self.flush(backend);
        self.created_rows.clear();
        self.rows.compact(|_, _, _| true);
        self.table = HashTable::with_capacity(self.rows.len());
        for (index, cached) in &self.rows {
            self.table
                .insert_unique(cached.hash, index as u32, |index| self.rows[*index as usize].hash);
        }
        self.dirty_indexes.shrink_to_fit();
    }
}
