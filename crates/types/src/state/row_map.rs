//! A map from row keys that stores all keys and values in one arena.
//!
//! A write appends to the arena and adds 4 bytes to a hash table, so it allocates nothing and touches
//! few cache lines. See `journal/design/row-pipeline.md`.

use std::hash::BuildHasher;

use hashbrown::HashTable;

use super::range_index::RangeIndexes;
use crate::hashing::ProcessSeed;

/// The arena is compacted once its garbage exceeds its live rows by this much.
const MAX_EXCESS_GARBAGE_BYTES: usize = 32 << 10;
/// Compaction keeps capacity for this many rows of this size, beyond that for the live rows.
const RETAINED_ROW_COUNT: usize = 1024;
const RETAINED_ROW_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowKind {
    /// The key is absent from the rows below.
    Insert,
    Put,
    Delete,
}

/// A key whose hash is valid for every map.
#[derive(Clone, Copy)]
pub struct HashedKey<'a> {
    key: &'a [u8],
    hash: u64,
}

impl<'a> From<&'a [u8]> for HashedKey<'a> {
    fn from(key: &'a [u8]) -> Self {
        Self { key, hash: ProcessSeed.hash_one(key) }
    }
}

/// The key is at `offset` in the arena, and the value follows it.
struct Row {
    hash: u64,
    offset: usize,
    key_length: u32,
    value_length: u32,
    /// `None` once the row is garbage.
    kind: Option<RowKind>,
}

impl Row {
    fn get_payload_bytes(&self) -> usize {
        self.key_length as usize + self.value_length as usize
    }

    fn split_payload<'a>(&self, arena: &'a [u8]) -> (&'a [u8], &'a [u8]) {
        arena[self.offset..][..self.get_payload_bytes()].split_at(self.key_length as usize)
    }

    fn has_key(&self, arena: &[u8], HashedKey { key, hash }: HashedKey<'_>) -> bool {
        self.hash == hash && self.split_payload(arena).0 == key
    }
}

#[derive(Default)]
pub struct RowMap {
    arena: Vec<u8>,
    /// In arena order.
    rows: Vec<Row>,
    /// The indexes of the live `rows`.
    table: HashTable<u32>,
    /// Of the live rows.
    payload_bytes: usize,
    range_indexes: RangeIndexes,
}

fn narrow_length(length: usize) -> u32 {
    length.try_into().expect("a row has fewer than 2^32 bytes, and a buffer fewer rows")
}

impl RowMap {
    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// The total length of all keys and values.
    pub fn get_payload_bytes(&self) -> usize {
        self.payload_bytes
    }

    /// The inner `None` is a deletion.
    pub fn get(&self, key: HashedKey<'_>) -> Option<Option<&[u8]>> {
        let has_key = |index: &u32| self.rows[*index as usize].has_key(&self.arena, key);
        let row = &self.rows[*self.table.find(key.hash, has_key)? as usize];
        Some((row.kind != Some(RowKind::Delete)).then(|| row.split_payload(&self.arena).1))
    }

    /// `select_kind` maps the row's previous kind to its new one. `None` stands for no row.
    pub fn write_row(
        &mut self,
        key: HashedKey<'_>,
        value: &[u8],
        select_kind: impl FnOnce(Option<RowKind>) -> Option<RowKind>,
    ) {
        let next_index = narrow_length(self.rows.len());
        let has_key = |index: &u32| self.rows[*index as usize].has_key(&self.arena, key);
        let Ok(mut entry) = self.table.find_entry(key.hash, has_key) else {
            if let Some(kind) = select_kind(None) {
                self.append_row(kind, key, value);
                self.table
                    .insert_unique(key.hash, next_index, |index| self.rows[*index as usize].hash);
                self.range_indexes.update_key(key.key, true, self.table.len());
            }
            return;
        };
        let row = &mut self.rows[*entry.get() as usize];
        let kind = select_kind(row.kind.take());
        if kind.is_some() && row.value_length as usize == value.len() {
            row.kind = kind;
            let value_offset = row.offset + key.key.len();
            return self.arena[value_offset..][..value.len()].copy_from_slice(value);
        }
        self.payload_bytes -= row.get_payload_bytes();
        if let Some(kind) = kind {
            *entry.get_mut() = next_index;
            self.append_row(kind, key, value);
        } else {
            entry.remove();
            self.range_indexes.update_key(key.key, false, self.table.len());
        }
        let total_bytes = self.arena.len() + size_of_val(&self.rows[..]);
        let live_bytes = self.payload_bytes + self.len() * size_of::<Row>();
        if total_bytes > 2 * live_bytes + MAX_EXCESS_GARBAGE_BYTES {
            self.compact_arena();
        }
    }

    fn append_row(&mut self, kind: RowKind, HashedKey { key, hash }: HashedKey<'_>, value: &[u8]) {
        let (key_length, value_length) = (narrow_length(key.len()), narrow_length(value.len()));
        let offset = self.arena.len();
        self.rows.push(Row { hash, offset, key_length, value_length, kind: Some(kind) });
        self.arena.extend_from_slice(key);
        self.arena.extend_from_slice(value);
        self.payload_bytes += key.len() + value.len();
    }

    fn compact_arena(&mut self) {
        let Self { arena, rows, table, .. } = self;
        rows.retain(|row| row.kind.is_some());
        let mut end = 0;
        for row in rows.iter_mut() {
            if row.offset != end {
                arena.copy_within(row.offset..row.offset + row.get_payload_bytes(), end);
                row.offset = end;
            }
            end += row.get_payload_bytes();
        }
        arena.truncate(end);
        arena.shrink_to(8 * end + RETAINED_ROW_COUNT * RETAINED_ROW_BYTES);
        rows.shrink_to(8 * rows.len() + RETAINED_ROW_COUNT);
        let get_hash = |index: &u32| rows[*index as usize].hash;
        table.clear();
        table.shrink_to(rows.capacity(), get_hash);
        for (index, row) in (0..).zip(rows.iter()) {
            table.insert_unique(row.hash, index, get_hash);
        }
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.compact_arena();
        (self.payload_bytes, self.range_indexes) = Default::default();
    }

    /// Removes the rows with `start <= key < end`. `start` must not exceed `end`.
    pub fn remove_range(&mut self, start: &[u8], end: &[u8]) {
        for key in Vec::from_iter(self.iter_range(start, end).map(|(key, _)| key.to_vec())) {
            self.write_row(key[..].into(), &[], |_| None);
        }
    }

    /// Yields each row's kind, key and value, in an order that depends only on the writes so far.
    pub fn iter(&self) -> impl Iterator<Item = (RowKind, &[u8], &[u8])> {
        self.rows.iter().filter_map(|row| {
            let (key, value) = row.split_payload(&self.arena);
            Some((row.kind?, key, value))
        })
    }

    /// Yields the rows with `start <= key < end` in key order. `start` must not exceed `end`.
    pub fn iter_range(
        &self,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let keys = self.range_indexes.iter_keys(start, end, || self.iter().map(|(_, key, _)| key));
        keys.map(|key| (key, self.get(key.into()).expect("indexed key has a row")))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn keys_that_collide_under_a_fixed_hash_function_have_distinct_hashes() {
        // After this word, `rustc-hash` multiplies the preceding one by zero.
        const CANCELLING_WORD: u64 = 0xa409_3822_299f_31d0;
        let hashes = (0..1000).map(|index| {
            let key = [index, CANCELLING_WORD, 1, 1].map(u64::to_le_bytes);
            HashedKey::from(key.as_flattened()).hash
        });
        assert_eq!(BTreeSet::from_iter(hashes).len(), 1000);
    }

    #[test]
    fn compaction_bounds_the_arena_and_keeps_live_rows() {
        let mut map = RowMap::default();
        for number in 0..100_000u32 {
            let (key, value) =
                ((number % 10).to_be_bytes(), vec![number as u8; number as usize % 7]);
            map.write_row(key[..].into(), &value, |_| Some(RowKind::Put));
            assert_eq!(map.get(key[..].into()), Some(Some(&value[..])));
            assert_eq!(map.iter_range(&[], &[1]).count(), 10.min(number as usize + 1));
        }
        assert!(map.arena.len() <= MAX_EXCESS_GARBAGE_BYTES);
    }
}
