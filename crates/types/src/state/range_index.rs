//! Orders the keys of a hash table, but only those in ranges that are being scanned.
//!
//! A sweep scans one range for seconds. With one index of all keys, every other write would pay for
//! a B-tree update meanwhile.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use smallvec::SmallVec;

/// Scans of further ranges share one index of all keys.
const MAX_PARTIAL_INDEX_COUNT: usize = 3;
/// An index outlasts at least this many updates after a scan.
const MIN_RETAINED_UPDATE_COUNT: usize = 1024;

/// Sorts as its key does, mostly without calling `memcmp`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct IndexKey {
    /// The first 16 bytes, padded with zeros, as a big-endian integer.
    prefix: u128,
    key: SmallVec<[u8; 40]>,
}

impl From<&[u8]> for IndexKey {
    fn from(key: &[u8]) -> Self {
        let (mut padded, length) = ([0; 16], key.len().min(16));
        padded[..length].copy_from_slice(&key[..length]);
        Self { prefix: u128::from_be_bytes(padded), key: SmallVec::from_slice(key) }
    }
}

struct Index {
    /// `None` covers every key.
    range: Option<Range<Vec<u8>>>,
    keys: BTreeSet<IndexKey>,
    /// Since the last scan. The index is dropped once its updates may have cost as much as building it.
    update_count: AtomicUsize,
}

fn contains_key(range: &Option<Range<Vec<u8>>>, key: &[u8]) -> bool {
    range.as_ref().is_none_or(|Range { start, end }| {
        (start.first()..=end.first()).contains(&key.first())
            && (&start[..]..&end[..]).contains(&key)
    })
}

#[derive(Default)]
pub struct RangeIndexes([OnceLock<Box<Index>>; MAX_PARTIAL_INDEX_COUNT + 1]);

impl RangeIndexes {
    /// Records that `key` was added or removed, which leaves `key_count` keys.
    pub fn update_key(&mut self, key: &[u8], is_present: bool, key_count: usize) {
        for slot in &mut self.0 {
            let Some(index) = slot.get_mut() else { continue };
            let update_count = index.update_count.get_mut();
            *update_count += 1;
            if *update_count > 2 * key_count + MIN_RETAINED_UPDATE_COUNT {
                slot.take();
            } else if contains_key(&index.range, key) {
                match is_present {
                    true => index.keys.insert(key.into()),
                    false => index.keys.remove(&key.into()),
                };
            }
        }
    }

    /// Yields the keys with `start <= key < end` in order. `list_keys` yields all keys in any order.
    pub fn iter_keys<'a, I: Iterator<Item = &'a [u8]>>(
        &'a self,
        start: &[u8],
        end: &[u8],
        list_keys: impl Fn() -> I,
    ) -> impl Iterator<Item = &'a [u8]> {
        let mut indexes = self.0.iter().enumerate().map(|(position, slot)| {
            slot.get_or_init(|| {
                let range =
                    (position < MAX_PARTIAL_INDEX_COUNT).then(|| start.to_vec()..end.to_vec());
                let keys = list_keys().filter(|key| contains_key(&range, key)).map(IndexKey::from);
                Box::new(Index { keys: keys.collect(), range, update_count: 0.into() })
            })
        });
        let covers_scan =
            |range: &Range<Vec<u8>>| &range.start[..] <= start && end <= &range.end[..];
        let index = indexes.find(|index| index.range.as_ref().is_none_or(covers_scan));
        let index = index.expect("the last index covers every key");
        index.update_count.store(0, Relaxed);
        index.keys.range(IndexKey::from(start)..end.into()).map(|IndexKey { key, .. }| &key[..])
    }
}
