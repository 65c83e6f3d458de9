//! A bounded write-back cache of one table's decoded rows.
//!
//! A row that is inserted and removed between two flushes is never encoded, and a row whose
//! encoding did not change is not written.

use std::collections::{VecDeque, hash_map};

use vatwork_types::{hashing::SeededHashMap, state::RowValue};

use super::{Key, decode, encode_into, overlay::Overlay};

/// Estimated cost of a read that misses the cache.
const READ_COST_NS: u64 = 4000;
/// Estimated cost of encoding, replicating and applying a row.
const WRITE_COST_NS: u64 = 300;

/// A created row of a bulk table leaves the cache after this many later ones.
const MAX_CREATED_ROW_COUNT: usize = 1024;
/// Evicted rows are freed in steps of at least this many, because each costs CPU cache misses.
const FREED_ROWS_PER_STEP: usize = 128;

/// What all caches share.
pub struct Backend {
    pub overlay: Overlay,
    /// Estimated CPU time so far. The kernel has no clock, so it budgets slices with this.
    pub cost_ns: u64,
    key_buffer: Vec<u8>,
    value_buffer: Vec<u8>,
}

impl Backend {
    pub fn new(overlay: Overlay) -> Self {
        Self { overlay, cost_ns: 0, key_buffer: Vec::new(), value_buffer: Vec::new() }
    }

    fn buffer_key<K: Key>(&mut self, key: &K) {
        self.key_buffer.clear();
        self.key_buffer.push(K::TAG);
        key.write_to(&mut self.key_buffer);
    }

    fn read_value<K: Key>(&mut self, key: &K) -> Option<RowValue> {
        self.buffer_key(key);
        let value = self.overlay.get(&self.key_buffer).map(|value| value.into_owned().into());
        self.cost_ns += READ_COST_NS + value.as_ref().map_or(0, RowValue::len) as u64;
        value
    }

    fn delete_value<K: Key>(&mut self, key: &K) {
        self.buffer_key(key);
        self.cost_ns += WRITE_COST_NS;
        self.overlay.delete(&self.key_buffer);
    }
}

struct CachedRow<R> {
    /// `None` if the row is known to be absent.
    row: Option<R>,
    /// What the overlay shows for this key.
    stored: Option<RowValue>,
    is_dirty: bool,
}

impl<R: serde::de::DeserializeOwned> CachedRow<R> {
    fn from_stored(stored: Option<RowValue>) -> Self {
        Self { row: stored.as_deref().map(decode), stored, is_dirty: false }
    }

    /// The decoded row is assumed to be as large as its encoding.
    fn get_heap_bytes(&self) -> usize {
        self.stored.as_ref().map_or(0, |stored| 2 * stored.len())
    }
}

/// Rows live in two generations. Eviction drops the older one, and a use moves a row to the newer.
/// Dirty rows are always in the newer. Most created rows of a bulk table are not read for a long
/// time, so they leave early and displace nothing.
pub struct TableCache<K: Key> {
    newer: SeededHashMap<K, CachedRow<K::Row>>,
    older: SeededHashMap<K, CachedRow<K::Row>>,
    newer_heap_bytes: usize,
    /// May hold keys that are no longer dirty.
    dirty_keys: Vec<K>,
    /// Oldest first. May hold keys that are no longer cached.
    created_keys: VecDeque<K>,
    evicted_rows: hash_map::IntoIter<K, CachedRow<K::Row>>,
}

impl<K: Key> Default for TableCache<K> {
    fn default() -> Self {
        let (newer, older, dirty_keys, created_keys, evicted_rows) = Default::default();
        Self { newer, older, newer_heap_bytes: 0, dirty_keys, created_keys, evicted_rows }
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
    pub fn access_row(
        &mut self,
        backend: &mut Backend,
        key: K,
        access: Access,
    ) -> &mut Option<K::Row> {
        let entry = match self.newer.entry(key) {
            hash_map::Entry::Occupied(entry) => entry,
            hash_map::Entry::Vacant(entry) => {
                let cached = self.older.remove(entry.key()).unwrap_or_else(|| {
                    let may_exist = !K::IS_RESIDENT && access != Access::Create;
                    CachedRow::from_stored(
                        may_exist.then(|| backend.read_value(entry.key())).flatten(),
                    )
                });
                self.newer_heap_bytes += cached.get_heap_bytes();
                entry.insert_entry(cached)
            }
        };
        let becomes_dirty = access != Access::Read && !entry.get().is_dirty;
        if becomes_dirty {
            backend.cost_ns += WRITE_COST_NS;
            self.dirty_keys.push(entry.key().clone());
        }
        let cached = entry.into_mut();
        cached.is_dirty |= becomes_dirty;
        &mut cached.row
    }

    /// Whether `key` is certainly absent. This keeps misses out of a resident table's cache.
    pub fn is_known_absent(&self, key: &K) -> bool {
        K::IS_RESIDENT && !self.newer.contains_key(key)
    }

    pub fn preload_row(&mut self, key: K, stored: Vec<u8>) {
        let cached = CachedRow::from_stored(Some(stored.into()));
        self.newer_heap_bytes += cached.get_heap_bytes();
        self.newer.insert(key, cached);
    }

    fn take_cached(&mut self, key: &K) -> Option<CachedRow<K::Row>> {
        let Some(cached) = self.newer.remove(key) else { return self.older.remove(key) };
        self.newer_heap_bytes -= cached.get_heap_bytes();
        Some(cached)
    }

    pub fn remove_row(&mut self, backend: &mut Backend, key: &K) -> Option<K::Row> {
        let cached = match self.take_cached(key) {
            Some(cached) => cached,
            None if K::IS_RESIDENT => return None,
            None => CachedRow::from_stored(backend.read_value(key)),
        };
        if cached.stored.is_some() {
            backend.delete_value(key);
        }
        cached.row
    }

    /// Like `remove_row`, but never reads the row.
    pub fn delete_row(&mut self, backend: &mut Backend, key: &K) {
        if self.take_cached(key).is_none_or(|cached| cached.stored.is_some()) {
            backend.delete_value(key);
        }
    }

    /// Writes the changed rows to the overlay.
    pub fn flush(&mut self, backend: &mut Backend) {
        for key in self.dirty_keys.drain(..) {
            if let Some(cached) = self.newer.get_mut(&key).filter(|cached| cached.is_dirty) {
                self.newer_heap_bytes -= cached.get_heap_bytes();
                let is_created = cached.stored.is_none();
                write_back(backend, &key, cached);
                self.newer_heap_bytes += cached.get_heap_bytes();
                if K::IS_BULK && is_created {
                    self.created_keys.push_back(key);
                }
            }
        }
        while self.created_keys.len() > MAX_CREATED_ROW_COUNT
            && let Some(key) = self.created_keys.pop_front()
        {
            self.take_cached(&key);
        }
    }

    pub fn evict(&mut self, backend: &mut Backend, limit_bytes: usize) {
        self.evicted_rows.by_ref().take(FREED_ROWS_PER_STEP).for_each(drop);
        if self.evicted_rows.len() == 0 {
            self.evicted_rows = Default::default();
        }
        let slot_bytes = size_of::<(K, CachedRow<K::Row>)>();
        let newer_bytes = self.newer_heap_bytes + self.newer.len() * slot_bytes;
        if K::IS_RESIDENT || newer_bytes <= limit_bytes / 2 {
            return;
        }
        self.flush(backend);
        self.evicted_rows = std::mem::take(&mut self.older).into_iter();
        self.older = std::mem::take(&mut self.newer);
        self.newer.reserve(self.older.len().min(limit_bytes / 2 / slot_bytes));
        self.newer_heap_bytes = 0;
    }
}

fn write_back<K: Key>(backend: &mut Backend, key: &K, cached: &mut CachedRow<K::Row>) {
    cached.is_dirty = false;
    let Some(row) = &cached.row else {
        if cached.stored.take().is_some() {
            backend.delete_value(key);
        }
        return;
    };
    backend.value_buffer.clear();
    encode_into(row, &mut backend.value_buffer);
    if cached.stored.as_deref() == Some(&backend.value_buffer[..]) {
        return;
    }
    backend.buffer_key(key);
    // `RowValue::clone` would copy one byte at a time.
    let value = RowValue::from_slice(&backend.value_buffer);
    match cached.stored.replace(RowValue::from_slice(&value)) {
        Some(_) => backend.overlay.put(&backend.key_buffer, value),
        None => backend.overlay.insert_new(&backend.key_buffer, value),
    }
}
