//! Access to RocksDB: options, background threads, opening and iteration.

use std::{
    ops::{ControlFlow, Range},
    path::{Path, PathBuf},
    sync::Once,
    thread,
};

use rocksdb::{DB, Env, ErrorKind, LogLevel, Options, ReadOptions};

use super::failure::{is_damage, read_damage_marker, unwrap_or_exit};

/// Flushes run this far below the node's priority, and compactions twice as far. RocksDB's own
/// setting is nice 19, whose 1.5% share of a saturated core would let level 0 grow without limit.
const NICE_INCREMENT: i32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    Create,
    /// A missing database counts as damaged.
    Existing,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Files are corrupt or missing.
    #[error("store at directory={directory:?} is damaged: {message}")]
    Damaged { directory: PathBuf, message: String },
    /// The contents may be intact: for example, the disk is full or access is denied.
    #[error("cannot open the store at directory={directory:?}: {message}")]
    Unavailable { directory: PathBuf, message: String },
}

pub(super) fn build_common_options() -> Options {
    // With fallocate, a power loss can leave the log with a zeroed tail, which reads as damage.
    // Each range deletion in a memtable adds to the cost of the next read, so they are limited.
    let mut options = Options::default()
        .get_options_from_string("allow_fallocate=false;memtable_max_range_deletions=512")
        .expect("both options exist");
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_max_log_file_size(1 << 20);
    options.set_max_manifest_file_size(16 << 20);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options.set_max_file_opening_threads(1);
    options.set_avoid_unnecessary_blocking_io(true);
    // A compaction backlog never delays a write, because the writing thread also sends heartbeats.
    // The memtable count remains as the bound on memory.
    options.set_level_zero_slowdown_writes_trigger(i32::MAX);
    options.set_level_zero_stop_writes_trigger(i32::MAX);
    options.set_soft_pending_compaction_bytes_limit(0);
    options.set_hard_pending_compaction_bytes_limit(0);
    options.set_max_write_buffer_number(6);
    // Writeback in small steps keeps a table file from delaying the log's syncs.
    options.set_bytes_per_sync(1 << 20);
    options
}

pub(super) fn open_database(
    directory: &Path,
    mut options: Options,
    mode: OpenMode,
) -> Result<DB, OpenError> {
    let directory = directory.to_owned();
    if let Some(message) = read_damage_marker(&directory) {
        return Err(OpenError::Damaged { directory, message });
    }
    start_background_threads();
    options.create_if_missing(mode == OpenMode::Create);
    DB::open(&options, &directory).map_err(|error| convert_open_error(&directory, error))
}

/// For a read of an existing table. A damaged footer can also name an unsupported format.
pub(super) fn convert_error(directory: &Path, error: rocksdb::Error) -> OpenError {
    let is_damaged = is_damage(&error) || error.kind() == ErrorKind::NotSupported;
    let (directory, message) = (directory.to_owned(), error.into_string());
    match is_damaged {
        true => OpenError::Damaged { directory, message },
        false => OpenError::Unavailable { directory, message },
    }
}

pub(super) fn convert_open_error(directory: &Path, error: rocksdb::Error) -> OpenError {
    if directory.join("CURRENT").try_exists().is_ok_and(|exists| !exists) {
        return OpenError::Damaged {
            directory: directory.to_owned(),
            message: error.into_string(),
        };
    }
    convert_error(directory, error)
}

/// Starts the process-wide thread pools. On Linux, a thread inherits its creator's nice value.
fn start_background_threads() {
    static STARTED: Once = Once::new();
    let lower_priority = || {
        if cfg!(target_os = "linux")
            && let Err(error) = rustix::process::nice(NICE_INCREMENT)
        {
            tracing::warn!(%error, "cannot lower the priority of storage threads");
        }
    };
    let start_pools = move || {
        let mut environment = Env::new().expect("the default environment exists");
        lower_priority();
        environment.set_high_priority_background_threads(2);
        lower_priority();
        environment.set_low_priority_background_threads(2);
    };
    STARTED.call_once(|| thread::spawn(start_pools).join().expect("thread pools must start"));
}

/// Visits the rows of `keys` in order, until `visit` breaks. Returns false if it stopped at
/// the limit that `options` put on skipped tombstones.
pub(super) fn scan_rows(
    database: &DB,
    options: ReadOptions,
    keys: Range<Vec<u8>>,
    visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
) -> bool {
    match try_scan_rows(database, options, keys, visit) {
        Err(error) if error.kind() == ErrorKind::Incomplete => return false,
        status => unwrap_or_exit(database, status),
    }
    true
}

pub(super) fn try_scan_rows(
    database: &DB,
    mut options: ReadOptions,
    keys: Range<Vec<u8>>,
    mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
) -> Result<(), rocksdb::Error> {
    if keys.is_empty() {
        return Ok(());
    }
    options.set_iterate_upper_bound(keys.end);
    let mut iterator = database.raw_iterator_opt(options);
    iterator.seek(keys.start);
    while iterator.item().is_some_and(|(key, value)| visit(key, value).is_continue()) {
        iterator.next();
    }
    iterator.status()
}
