//! Bloom filters of the keys of collections that this leader has seen empty.
//!
//! Writing an element needs the one that it replaces, and the state store takes microseconds to find
//! that there is none. A filter says so at once. It is volatile, and dropping it costs only reads.

use rustc_hash::FxHashMap;
use vatwork_abi::LocalName;
use xxhash_rust::xxh3::xxh3_64;

use crate::identity::HolderId;

/// A key sets its bits in one word, so that a probe of a level touches one cache line. A full level
/// has about 0.5% false positives.
const KEYS_PER_WORD: usize = 4;
/// A probe tests every level, so the false positives of all add up. Levels up to this size cost
/// little memory, and take half as many keys.
const MAX_SPARSE_WORD_COUNT: usize = 2048;
const SET_BITS_PER_KEY: u32 = 5;
const FIRST_LEVEL_WORD_COUNT: usize = 8;
const LEVEL_GROWTH_FACTOR: usize = 4;
/// A filter that has had this many times more keys than its collection holds is dropped.
const MAX_INSERTIONS_PER_ELEMENT: u64 = 64;
/// All filters are dropped at this size, which is enough for 2.7 million keys.
const MAX_TOTAL_BYTES: usize = 6 << 20;
/// Also bounds the filters that outlive their collections.
const LEVEL_OVERHEAD_BYTES: usize = 512;

/// Only the last level takes new keys.
#[derive(Default)]
struct KeyFilter {
    levels: Vec<Box<[u64]>>,
    free_key_count: usize,
}

#[derive(Clone, Copy)]
struct Probe {
    word_selector: usize,
    mask: u64,
}

impl From<&[u8]> for Probe {
    fn from(key: &[u8]) -> Self {
        let hash = xxh3_64(key);
        let mask =
            (0..SET_BITS_PER_KEY).fold(0, |mask, index| mask | 1 << (hash >> (6 * index) & 63));
        Self { word_selector: (hash >> 32) as usize, mask }
    }
}

impl KeyFilter {
    fn may_contain(&self, Probe { word_selector, mask }: Probe) -> bool {
        self.levels.iter().any(|words| words[word_selector & (words.len() - 1)] & mask == mask)
    }

    fn estimate_bytes(&self) -> usize {
        self.levels.iter().map(|words| LEVEL_OVERHEAD_BYTES + size_of_val(&words[..])).sum()
    }
}

/// A component and its name of a collection.
pub type CollectionId = (HolderId, LocalName);

/// Invariant: a filter contains every key of its collection.
#[derive(Default)]
pub struct KeyFilters {
    filters: FxHashMap<CollectionId, KeyFilter>,
    total_bytes: usize,
}

impl KeyFilters {
    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }

    pub fn may_contain(&self, collection: CollectionId, key: &[u8]) -> bool {
        self.filters.get(&collection).is_none_or(|filter| filter.may_contain(key.into()))
    }

    pub fn remove_filter(&mut self, collection: CollectionId) {
        let filter = self.filters.remove(&collection);
        self.total_bytes -= filter.map_or(0, |filter| filter.estimate_bytes());
    }

    /// Call it for each new `key`. `length` is the number of elements that are stored besides it.
    pub fn add_key(&mut self, collection: CollectionId, key: &[u8], length: u64) {
        if length == 0 {
            self.remove_filter(collection);
            self.filters.insert(collection, KeyFilter::default());
        }
        let Some(filter) = self.filters.get_mut(&collection) else { return };
        if filter.free_key_count == 0 {
            let word_count = filter.levels.last().map_or(0, |words| words.len());
            if (word_count * KEYS_PER_WORD) as u64 > length * MAX_INSERTIONS_PER_ELEMENT {
                return self.remove_filter(collection);
            }
            let word_count = FIRST_LEVEL_WORD_COUNT.max(word_count * LEVEL_GROWTH_FACTOR);
            self.total_bytes += LEVEL_OVERHEAD_BYTES + word_count * size_of::<u64>();
            if self.total_bytes > MAX_TOTAL_BYTES {
                *self = Self::default();
                return;
            }
            filter.levels.push(vec![0; word_count].into());
            let is_sparse = word_count <= MAX_SPARSE_WORD_COUNT;
            filter.free_key_count = word_count * KEYS_PER_WORD / if is_sparse { 2 } else { 1 };
        }
        let (probe, words) =
            (Probe::from(key), filter.levels.last_mut().expect("a level has capacity"));
        words[probe.word_selector & (words.len() - 1)] |= probe.mask;
        filter.free_key_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::names::get_root_name;

    #[test]
    fn filter_has_no_false_negatives_few_false_positives_and_a_bounded_size() {
        let (mut filters, id) =
            (KeyFilters::default(), (HolderId::KERNEL, get_root_name(HolderId::KERNEL)));
        let count_matches = |filters: &KeyFilters, numbers: std::ops::Range<u64>| {
            numbers.filter(|number| filters.may_contain(id, &number.to_be_bytes())).count()
        };
        (0..100_000u64).for_each(|number| filters.add_key(id, &number.to_be_bytes(), number));
        assert_eq!(count_matches(&filters, 0..100_000), 100_000);
        assert!(count_matches(&filters, 100_000..200_000) < 5000);

        (100_000..3_000_000u64)
            .for_each(|number| filters.add_key(id, &number.to_be_bytes(), number));
        assert_eq!((filters.total_bytes, count_matches(&filters, 0..1000)), (0, 1000));
    }
}
