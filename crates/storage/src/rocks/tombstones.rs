//! Finds how far a scan can go without skipping many tombstones.
//!
//! RocksDB can abandon a seek that skips too many, but does not report how far it got. So the end
//! of a run of tombstones is approached by a binary search over upper bounds.

use std::ops::Range;

use rocksdb::{DB, ErrorKind, ReadOptions};

use super::failure::unwrap_or_exit;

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

/// The error is the key from which a long run of tombstones precedes the next row.
fn probe_scan(database: &DB, keys: Range<&[u8]>, row_count: usize) -> Result<(), Vec<u8>> {
    let mut options = ReadOptions::default();
    options.set_iterate_upper_bound(keys.end);
    options.set_max_skippable_internal_keys(MAX_SKIPPED_KEY_COUNT);
    let mut iterator = database.raw_iterator_opt(options);
    let mut reached_key = keys.start.to_vec();
    iterator.seek(keys.start);
    for _ in 1..row_count {
        let Some(key) = iterator.key() else { break };
        key.clone_into(&mut reached_key);
        reached_key.push(0);
        iterator.next();
    }
    match iterator.status() {
        Err(error) if error.kind() == ErrorKind::Incomplete => return Err(reached_key),
        status => unwrap_or_exit(database, status),
    }
    Ok(())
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
