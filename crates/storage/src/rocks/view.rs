//! Reads of the state store that report damage instead of stopping the process.

use std::{
    fs::{self, File},
    ops::ControlFlow,
    path::Path,
    sync::Arc,
};

use rocksdb::{BlockBasedOptions, Cache, DB, ReadOptions};
use vatwork_types::ShardId;

use super::{
    database::{OpenError, build_common_options, convert_error, convert_open_error, try_scan_rows},
    space::measure_disk_space,
    state::{RocksState, get_shard_keys},
};
use crate::uncached::{READ_BYTES, evict_cached_pages, open_direct};

/// Tables are opened when a scan reaches them, so that a bad one fails only the shards in its range.
const MAX_OPEN_TABLE_COUNT: i32 = 64;
const INDEX_CACHE_BYTES: usize = 1 << 20;
/// A disk view may see the free space fall by this much, or by a quarter of the available space.
const MIN_PINNED_BYTES: u64 = 8 << 20;

/// The rows of a state store, either as its process sees them or as its files hold them.
pub struct StateView {
    database: Arc<DB>,
    pinned_files: Option<PinnedFiles>,
}

/// While it exists, the database deletes no obsolete file.
struct PinnedFiles {
    database: Arc<DB>,
    /// The free disk space below which the view is to be dropped.
    min_free_bytes: u64,
}

impl Drop for PinnedFiles {
    fn drop(&mut self) {
        if let Err(error) = self.database.enable_file_deletions() {
            tracing::error!(%error, "cannot resume the deletion of obsolete table files");
        }
    }
}

impl RocksState {
    /// The current rows, including those that only memory or an open file descriptor still holds.
    pub fn open_live_view(&self) -> StateView {
        StateView { database: self.get_database().clone(), pinned_files: None }
    }

    /// The flushed rows, read from the device and without the block cache: what a restart would
    /// find. It keeps obsolete files on the disk, so drop it within seconds, and
    /// as soon as it [exceeds its budget](StateView::exceeds_space_budget).
    pub fn open_disk_view(&self) -> Result<StateView, OpenError> {
        let (database, directory) = (self.get_database(), self.get_database().path());
        database.disable_file_deletions().map_err(|error| convert_error(directory, error))?;
        let min_free_bytes = measure_disk_space(directory).map_or(0, |space| {
            let budget_bytes = (space.get_available_bytes() / 4).max(MIN_PINNED_BYTES);
            space.get_free_bytes().saturating_sub(budget_bytes)
        });
        let pinned_files = Some(PinnedFiles { database: database.clone(), min_free_bytes });
        let newest_table = find_newest_table(database)?;
        evict_metadata_files(directory);
        let has_direct_reads = open_direct(&directory.join("CURRENT")).is_some();
        let view = StateView { pinned_files, ..StateView::open(directory, has_direct_reads)? };
        // A truncated manifest is a valid older one.
        if find_newest_table(&view.database)? < newest_table.min(find_newest_table(database)?) {
            let message = format!("the manifest ends before table={newest_table:?}");
            return Err(OpenError::Damaged { directory: directory.to_owned(), message });
        }
        Ok(view)
    }
}

fn find_newest_table(database: &DB) -> Result<Option<u64>, OpenError> {
    let files = database.live_files().map_err(|error| convert_error(database.path(), error))?;
    let parse_number = |name: &str| name.trim_start_matches('/').strip_suffix(".sst")?.parse().ok();
    Ok(files.iter().filter_map(|file| parse_number(&file.name)).max())
}

/// RocksDB reads these through the page cache, whatever its options.
fn evict_metadata_files(directory: &Path) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        let name = entry.file_name();
        if name == "CURRENT" || name.as_encoded_bytes().starts_with(b"MANIFEST") {
            // A failure only leaves the cached copy to be verified.
            _ = File::open(entry.path()).and_then(|file| evict_cached_pages(&file));
        }
    }
}

impl StateView {
    /// Whether the obsolete files that this view keeps may take too much of the disk.
    pub fn exceeds_space_budget(&self) -> bool {
        self.pinned_files.as_ref().is_some_and(|pinned| {
            measure_disk_space(pinned.database.path())
                .is_ok_and(|space| space.get_free_bytes() < pinned.min_free_bytes)
        })
    }

    /// Opens the files of a store that is not running, and changes none of them.
    pub fn open_files(directory: &Path) -> Result<Self, OpenError> {
        Self::open(directory, false)
    }

    fn open(directory: &Path, has_direct_reads: bool) -> Result<Self, OpenError> {
        let mut table_options = BlockBasedOptions::default();
        table_options.set_block_cache(&Cache::new_lru_cache(INDEX_CACHE_BYTES));
        let mut options = build_common_options();
        options.set_block_based_table_factory(&table_options);
        options.set_paranoid_checks(false);
        options.set_max_open_files(MAX_OPEN_TABLE_COUNT);
        options.set_skip_stats_update_on_db_open(true);
        options.set_use_direct_reads(has_direct_reads);
        let database = DB::open_for_read_only(&options, directory, false)
            .map_err(|error| convert_open_error(directory, error))?;
        Ok(Self { database: database.into(), pinned_files: None })
    }

    /// Visits the stored keys of `shard` from `start_key` on, which is empty or one of those keys.
    ///
    /// The scan merges every file that overlaps the shard, and fails at the first unreadable block.
    /// So it never shows an older value in place of one that is damaged.
    pub fn scan_shard(
        &self,
        shard: ShardId,
        start_key: &[u8],
        visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), OpenError> {
        let mut keys = get_shard_keys(shard);
        keys.start = keys.start.max(start_key.to_vec());
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        options.set_readahead_size(READ_BYTES);
        try_scan_rows(&self.database, options, keys, visit)
            .map_err(|error| convert_error(self.database.path(), error))
    }
}
