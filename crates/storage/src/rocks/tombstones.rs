//! Finds how far a scan can go without skipping many tombstones.
//!
//! RocksDB can abandon a seek that skips too many, but does not report how far it got. So the end
//! of a run of tombstones is approached by a binary search over upper bounds.

use std::ops::{ControlFlow, Range};

use rocksdb::{DB, ReadOptions};

use super::database::scan_rows;

/// Tombstones and overwritten values between two rows.
const MAX_SKIPPED_KEY_COUNT: u64 = 512;

/// Returns a key after `keys.start` at which a scan of up to `row_count` rows should end, if the
/// scan would otherwise meet a long run of tombstones.
pub(super) fn find_scan_end(
    database: &DB,
    keys: Range<&[u8]>,
    row_count: usize,
) -> Option<Vec<u8>> {
    if keys.is_empty() {
        return None;
    }
    let reached_key = probe_scan(database, keys.clone(), row_count).err()?;
    if reached_key != keys.start {
        return Some(reached_key);
    }
    let bit_counts = Vec::from_iter(1..8 * (keys.start.len() + 8));
    let index = bit_counts.partition_point(|&bit_count| {
        increment_prefix(keys.start, bit_count).is_none_or(|end| {
            &end[..] >= keys.end || probe_scan(database, keys.start..&end, 1).is_err()
        })
    });
    increment_prefix(keys.start, index + 1).filter(|end| &end[..] < keys.end)
}

pub(super) fn create_bounded_options() -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_max_skippable_internal_keys(MAX_SKIPPED_KEY_COUNT);
    options
}

/// The error is the key from which a long run of tombstones precedes the next row.
fn probe_scan(database: &DB, keys: Range<&[u8]>, row_count: usize) -> Result<(), Vec<u8>> {
    let (mut reached_key, mut visited_count) = (keys.start.to_vec(), 0);
    let keys = keys.start.to_vec()..keys.end.to_vec();
    let is_complete = scan_rows(database, create_bounded_options(), keys, |key, _| {
        key.clone_into(&mut reached_key);
        reached_key.push(0);
        visited_count += 1;
        if visited_count < row_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    if is_complete { Ok(()) } else { Err(reached_key) }
}

/// The first key after all those that share `bit_count` leading bits with `key`, padded with zeros.
fn increment_prefix(key: &[u8], bit_count: usize) -> Option<Vec<u8>> {
    let mut prefix = key.to_vec();
    prefix.resize(bit_count.div_ceil(8), 0);
    *prefix.last_mut()? |= 0x7f >> ((bit_count - 1) % 8);
    let last_index = prefix.iter().rposition(|byte| *byte != u8::MAX)?;
    prefix.truncate(last_index + 1);
    prefix[last_index] += 1;
    Some(prefix)
}
