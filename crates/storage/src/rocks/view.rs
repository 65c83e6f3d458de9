//! Reads of the state store that report damage instead of stopping the process.

use std::{
    fs::{self, File},
    io::{self, Read},
    ops::ControlFlow,
    path::{Path, PathBuf},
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
/// In the database's directory. A read-only instance of a running database has undefined behavior.
const CHECKPOINT_DIRECTORY_NAME: &str = "checkpoint";

/// The rows of a state store, either as its process sees them or as its files hold them.
pub struct StateView {
    database: Arc<DB>,
    pinned_files: Option<PinnedFiles>,
}

/// While it exists, the database deletes no obsolete file. Dropping it removes the checkpoint.
struct PinnedFiles {
    checkpoint_directory: PathBuf,
    database: Arc<DB>,
    /// The free disk space below which the view is to be dropped.
    min_free_bytes: u64,
}

impl Drop for PinnedFiles {
    fn drop(&mut self) {
        // If this fails, the next view repeats it.
        _ = fs::remove_dir_all(&self.checkpoint_directory);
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
    /// as soon as it [exceeds its budget](StateView::exceeds_space_budget). At most one can exist.
    pub fn open_disk_view(&self) -> Result<StateView, OpenError> {
        let (database, directory) = (self.get_database(), self.get_database().path());
        database.disable_file_deletions().map_err(|error| convert_error(directory, error))?;
        let min_free_bytes = measure_disk_space(directory).map_or(0, |space| {
            let budget_bytes = (space.get_available_bytes() / 4).max(MIN_PINNED_BYTES);
            space.get_free_bytes().saturating_sub(budget_bytes)
        });
        let checkpoint = directory.join(CHECKPOINT_DIRECTORY_NAME);
        let pinned_files = Some(PinnedFiles {
            checkpoint_directory: checkpoint.clone(),
            database: database.clone(),
            min_free_bytes,
        });
        let newest_table = find_newest_table(database)?;
        create_checkpoint(directory, &checkpoint)?;
        let has_direct_reads = open_direct(&directory.join("CURRENT")).is_some();
        let view = StateView { pinned_files, ..StateView::open(&checkpoint, has_direct_reads)? };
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

/// Copies the metadata files as the device has them, and links the tables. RocksDB's own checkpoint
/// would rewrite `CURRENT` and fail at a missing table, which the view must attribute to its shards.
fn create_checkpoint(directory: &Path, checkpoint: &Path) -> Result<(), OpenError> {
    let mut has_read_failed = false;
    let mut copy_file = |path: &Path, target: &Path| {
        let (mut file, mut contents) = (File::open(path)?, Vec::new());
        // A failure only leaves the cached copy to be verified.
        _ = evict_cached_pages(&file);
        file.read_to_end(&mut contents).inspect_err(|_| has_read_failed = true)?;
        fs::write(target, contents)
    };
    let mut add_files = || {
        _ = fs::remove_dir_all(checkpoint);
        fs::create_dir(checkpoint)?;
        // In this order, every file exists before the one that names it is read.
        for name_part in ["CURRENT", "MANIFEST-", ".sst"] {
            for entry in fs::read_dir(directory)? {
                let name = entry?.file_name();
                let (path, target) = (directory.join(&name), checkpoint.join(&name));
                let result = match name_part {
                    _ if !name.to_string_lossy().contains(name_part) => continue,
                    ".sst" => fs::hard_link(path, target),
                    _ => copy_file(&path, &target),
                };
                // A deletion may have been in progress. The view reports a file that it lacks.
                if result.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
                    return result;
                }
            }
        }
        Ok(())
    };
    add_files().map_err(|error| {
        let (directory, message) = (directory.to_owned(), format!("cannot copy a file: {error}"));
        match has_read_failed && error.raw_os_error() == Some(libc::EIO) {
            true => OpenError::Damaged { directory, message },
            false => OpenError::Unavailable { directory, message },
        }
    })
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
