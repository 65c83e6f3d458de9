//! A map from row keys that pays for order only while it is being scanned.

use std::{
    collections::BTreeSet,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use smallvec::SmallVec;

use crate::hashing::SeededHashMap;

/// A map keeps at least this capacity, and its index for at least this many updates after a scan.
const MIN_RETAINED_COUNT: usize = 1024;

/// Most keys need no allocation.
pub type RowKey = SmallVec<[u8; 40]>;
/// The values of table entries, promises and small elements need no allocation.
pub type RowValue = SmallVec<[u8; 40]>;

/// Sorts as its key does, mostly without calling `memcmp`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct IndexKey {
    /// The first 16 bytes, padded with zeros, as a big-endian integer.
    prefix: u128,
    key: RowKey,
}

impl From<&[u8]> for IndexKey {
    fn from(key: &[u8]) -> Self {
        let (mut padded, length) = ([0; 16], key.len().min(16));
        padded[..length].copy_from_slice(&key[..length]);
        Self { prefix: u128::from_be_bytes(padded), key: RowKey::from_slice(key) }
    }
}

pub struct RowMap<R> {
    rows: SeededHashMap<RowKey, R>,
    /// The keys of `rows`. A scan builds it, and it is dropped once its upkeep has cost as much.
    index: OnceLock<BTreeSet<IndexKey>>,
    /// Since the last scan.
    index_update_count: AtomicUsize,
}

impl<R> Default for RowMap<R> {
    fn default() -> Self {
        Self {
            rows: SeededHashMap::default(),
            index: OnceLock::new(),
            index_update_count: 0.into(),
        }
    }
}

impl<R> RowMap<R> {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn get(&self, key: &[u8]) -> Option<&R> {
        self.rows.get(key)
    }

    pub fn get_mut(&mut self, key: &[u8]) -> Option<&mut R> {
        self.rows.get_mut(key)
    }

    pub fn insert(&mut self, key: &[u8], row: R) {
        self.update_index(|index| index.insert(key.into()));
        self.rows.insert(RowKey::from_slice(key), row);
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<R> {
        self.update_index(|index| index.remove(&key.into()));
        let needed_capacity = 2 * self.rows.len() + MIN_RETAINED_COUNT;
        if self.rows.capacity() > 8 * needed_capacity {
            self.rows.shrink_to(needed_capacity);
        }
        self.rows.remove(key)
    }

    /// Removes and returns the rows with `start <= key < end`. `start` must not exceed `end`.
    pub fn remove_range(&mut self, start: &[u8], end: &[u8]) -> Vec<(RowKey, R)> {
        let keys = Vec::from_iter(self.iter_range(start, end).map(|(key, _)| RowKey::from(key)));
        keys.into_iter().filter_map(|key| self.remove(&key).map(|row| (key, row))).collect()
    }

    /// Yields the rows with `start <= key < end` in key order. `start` must not exceed `end`.
    pub fn iter_range(&self, start: &[u8], end: &[u8]) -> impl Iterator<Item = (&[u8], &R)> {
        let keys = self.get_index().range(IndexKey::from(start)..end.into());
        keys.map(|IndexKey { key, .. }| (&key[..], &self.rows[key]))
    }

    /// Yields all rows in key order.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &R)> {
        self.get_index().iter().map(|IndexKey { key, .. }| (&key[..], &self.rows[key]))
    }

    fn get_index(&self) -> &BTreeSet<IndexKey> {
        self.index_update_count.store(0, Relaxed);
        self.index.get_or_init(|| self.rows.keys().map(|key| key[..].into()).collect())
    }

    fn update_index(&mut self, update: impl FnOnce(&mut BTreeSet<IndexKey>) -> bool) {
        let Some(index) = self.index.get_mut() else { return };
        let update_count = self.index_update_count.get_mut();
        *update_count += usize::from(update(index));
        if *update_count > 2 * index.len() + MIN_RETAINED_COUNT {
            self.index.take();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;

    use super::*;

    #[test]
    fn keys_that_collide_under_a_fixed_hash_function_have_distinct_hashes() {
        // After this word, `rustc-hash` multiplies the preceding one by zero.
        const CANCELLING_WORD: u64 = 0xa409_3822_299f_31d0;
        let map = RowMap::<()>::default();
        let hashes = (0..1000).map(|index| {
            let key = [index, CANCELLING_WORD, 1, 1].map(u64::to_le_bytes);
            map.rows.hasher().hash_one(key.as_flattened())
        });
        assert_eq!(BTreeSet::from_iter(hashes).len(), 1000);
    }
}
