//! Estimates how much of the table files deleted rows still occupy.
//!
//! A deletion does not tell the size of its row, and RocksDB compacts only after further writes. So
//! deleted keys are sampled for each table, and the files are asked how much they store under those.

use std::{collections::BTreeMap, mem};

use parking_lot::Mutex;
use rocksdb::{DB, Range};

/// A shard, its tag for rows, and the first byte of a row's key, which selects a table.
const TABLE_PREFIX_BYTES: usize = 6;
const MAX_SAMPLE_COUNT: usize = 64;
/// A table is compacted once its garbage has this size, and this share of its files. Compacting then
/// rewrites at most three bytes for each one that it frees.
const MIN_GARBAGE_BYTES: u64 = 32 << 20;
const MIN_GARBAGE_DIVISOR: u64 = 4;
/// The least garbage while deletions continue. The load that causes them triggers compactions itself.
const MIN_ACTIVE_GARBAGE_BYTES: u64 = 8 * MIN_GARBAGE_BYTES;

pub(super) type KeyRange = (Vec<u8>, Vec<u8>);

/// The deletions in one table since it was last compacted.
#[derive(Clone, Default)]
struct TableDeletions {
    point_count: u64,
    /// The key of each point deletion whose number is a multiple of 2 to the power `sample_shift`.
    sampled_keys: Vec<Vec<u8>>,
    sample_shift: u32,
    /// The size of each deleted range when it was deleted.
    range_bytes: u64,
    /// Covers every deletion.
    bounds: Option<KeyRange>,
    /// The calls of [`take_garbage_ranges`] since the latest deletion.
    check_count: u32,
}

impl TableDeletions {
    fn extend_bounds(&mut self, start: &[u8], end: &[u8]) {
        self.check_count = 0;
        let (first, last) = self.bounds.get_or_insert_with(|| (start.to_vec(), end.to_vec()));
        if start < &first[..] {
            start.clone_into(first);
        }
        if end > &last[..] {
            end.clone_into(last);
        }
    }

    fn estimate_garbage_bytes(&self, database: &DB) -> u64 {
        let measure_row = |key: &Vec<u8>| measure_range(database, key, &[key, &[0][..]].concat());
        let sampled_bytes: u64 = self.sampled_keys.iter().map(measure_row).sum();
        let row_bytes = sampled_bytes.checked_div(self.sampled_keys.len() as u64).unwrap_or(0);
        self.range_bytes + row_bytes * self.point_count
    }

    fn is_worth_compacting(&self, database: &DB) -> bool {
        let Some((start, end)) = &self.bounds else { return false };
        let min_bytes = match self.check_count {
            1 => MIN_ACTIVE_GARBAGE_BYTES,
            2 => MIN_GARBAGE_BYTES,
            _ => return false,
        };
        let table_bytes = measure_range(database, start, end);
        table_bytes >= min_bytes
            && self.estimate_garbage_bytes(database)
                >= min_bytes.max(table_bytes / MIN_GARBAGE_DIVISOR)
    }
}

/// In whole blocks, so the size of a small row is right only on average.
pub(super) fn measure_range(database: &DB, start: &[u8], end: &[u8]) -> u64 {
    database.get_approximate_sizes(&[Range::new(start, end)])[0]
}

#[derive(Default)]
pub(super) struct Deletions(BTreeMap<[u8; TABLE_PREFIX_BYTES], TableDeletions>);

impl Deletions {
    fn get_table(&mut self, key: &[u8]) -> &mut TableDeletions {
        let prefix = std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
        self.0.entry(prefix).or_default()
    }

    pub(super) fn record_key(&mut self, key: &[u8]) {
        let table = self.get_table(key);
        table.extend_bounds(key, key);
        if table.point_count.trailing_zeros() >= table.sample_shift {
            table.sampled_keys.push(key.to_vec());
        }
        table.point_count += 1;
        if table.sampled_keys.len() > MAX_SAMPLE_COUNT {
            table.sampled_keys =
                mem::take(&mut table.sampled_keys).into_iter().step_by(2).collect();
            table.sample_shift += 1;
        }
    }

    pub(super) fn record_range(&mut self, database: &DB, start: &[u8], end: &[u8]) {
        let table = self.get_table(start);
        table.extend_bounds(start, end);
        table.range_bytes += measure_range(database, start, end);
    }
}

/// Returns the ranges that are worth compacting, and forgets their deletions.
pub(super) fn take_garbage_ranges(database: &DB, deletions: &Mutex<Deletions>) -> Vec<KeyRange> {
    // Measuring can read from the disk, so it uses a copy, for which the writer need not wait.
    let mut tables = Vec::new();
    for (prefix, table) in &mut deletions.lock().0 {
        table.check_count = table.check_count.saturating_add(1);
        tables.push((*prefix, table.clone()));
    }
    tables.retain(|(_, table)| table.is_worth_compacting(database));
    tables.iter().filter_map(|(prefix, _)| deletions.lock().0.remove(prefix)?.bounds).collect()
}
