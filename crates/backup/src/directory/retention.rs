//! Decides when to merge, when to start a change file, and which files to delete.
//!
//! The rules keep about ten change files and as many bases, whatever the retention and the rate of
//! writes.

use std::path::Path;

use super::layout::{CutLocation, Listing};

/// A merge reads and writes the whole state, so it waits for changes of this fraction of the base.
/// That makes its cost proportional to the writes, and limits what a restore must sort.
const CHANGES_PER_BASE_DIVISOR: u64 = 2;
/// Bases in the retained period are kept this fraction of it apart.
const BASE_SPACING_DIVISOR: u64 = 4;
/// A change file is deleted whole, so it covers this fraction of the retained period, or of the
/// changes that cause a merge.
const CHANGE_FILE_DIVISOR: u64 = 6;

#[derive(Clone, Copy)]
pub struct RetentionPolicy {
    /// Every cut within this time before the newest one stays restorable.
    pub retention_us: u64,
    /// Fewer changes cause no merge, however small the base is.
    pub min_merged_bytes: u64,
}

impl RetentionPolicy {
    pub fn needs_merge(self, listing: &Listing) -> bool {
        let Some(&base_time_us) = listing.bases.keys().next_back() else { return false };
        let start = listing.locate_base(base_time_us);
        let files = listing.changes.range(start.file_time_us..);
        let byte_count: u64 = files.map(|(_, file)| file.byte_count).sum();
        byte_count.saturating_sub(start.offset) >= self.get_merge_threshold(listing)
    }

    pub fn needs_new_change_file(self, listing: &Listing, newest: CutLocation) -> bool {
        newest.time_us - newest.file_time_us >= self.retention_us / CHANGE_FILE_DIVISOR
            && newest.offset >= self.get_merge_threshold(listing) / CHANGE_FILE_DIVISOR
    }

    pub fn list_obsolete_files(self, listing: &Listing, newest_time_us: u64) -> Vec<&Path> {
        let horizon_us = newest_time_us.saturating_sub(self.retention_us);
        let Some((&first_time_us, _)) =
            listing.bases.range(..=horizon_us).next_back().or(listing.bases.first_key_value())
        else {
            return Vec::new();
        };
        let (mut obsolete_files, mut kept_time_us) = (Vec::new(), first_time_us);
        for (&time_us, base) in &listing.bases {
            // No change file leads to a base that came from the cluster, which has the offset 0.
            let is_needed = time_us == first_time_us
                || base.next_offset == 0
                || time_us.saturating_sub(kept_time_us) >= self.retention_us / BASE_SPACING_DIVISOR
                || listing.bases.keys().next_back() == Some(&time_us);
            match time_us >= first_time_us && is_needed {
                true => kept_time_us = time_us,
                false => obsolete_files.push(base.path.as_path()),
            }
        }
        let old_changes = listing.changes.range(..listing.locate_base(first_time_us).file_time_us);
        obsolete_files.extend(old_changes.map(|(_, file)| file.path.as_path()));
        obsolete_files
    }

    fn get_merge_threshold(self, listing: &Listing) -> u64 {
        let base_bytes = listing.bases.values().next_back().map_or(0, |base| base.byte_count);
        self.min_merged_bytes.max(base_bytes / CHANGES_PER_BASE_DIVISOR)
    }
}
