//! Stops the process when an open store fails.
//!
//! After a failed write or sync, the page cache no longer says what is on disk, so the operation
//! is never retried. The process exits before the write can be acknowledged.

use std::{
    fmt::Display,
    fs,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use parking_lot::Mutex;
use rocksdb::{DB, ErrorKind};

/// `EX_IOERR` of sysexits(3).
pub const STORAGE_FAILURE_EXIT_CODE: i32 = 74;

/// Opening a database does not read every block. This file in its directory records corruption
/// that was found later, so that the next start repairs the store instead of failing again.
const DAMAGE_MARKER_FILE: &str = "DAMAGED";

static DAMAGE_HANDLER: OnceLock<fn()> = OnceLock::new();
static TEMPORARY_DIRECTORIES: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// Makes a failure of the store in `directory` delete it, because that exit runs no destructor.
pub fn remove_on_failure(directory: &Path) {
    TEMPORARY_DIRECTORIES.lock().push(directory.to_owned());
}

/// Sets the function that runs between recording damage and exiting, on the thread that found the
/// damage. It can replace the process. Only the first call has an effect.
pub fn set_damage_handler(handler: fn()) {
    DAMAGE_HANDLER.get_or_init(|| handler);
}

/// Whether `error` means that stored bytes are wrong, missing or on an unreadable sector, as
/// opposed to a full disk, a failed write or a lack of permission or of file descriptors.
pub(super) fn is_damage(error: &rocksdb::Error) -> bool {
    let message = error.as_ref();
    error.kind() == ErrorKind::Corruption
        || message.contains("No such file or directory")
        || (message.contains("read") && message.contains("Input/output error"))
}

/// Ends the process without running exit handlers, which would destroy RocksDB's static objects
/// while other threads use them.
pub fn exit_immediately(exit_code: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    #[allow(unsafe_code)]
    unsafe {
        libc::_exit(exit_code)
    }
}

pub(super) fn unwrap_or_exit<T>(database: &DB, result: Result<T, rocksdb::Error>) -> T {
    result.unwrap_or_else(|error| match is_damage(&error) {
        true => exit_on_corruption(database.path(), error),
        false => exit_on_failure(database.path(), error),
    })
}

pub(crate) fn exit_on_corruption(directory: &Path, error: impl Display) -> ! {
    tracing::error!(?directory, %error, "the store is damaged");
    match fs::write(directory.join(DAMAGE_MARKER_FILE), error.to_string()) {
        Ok(()) => DAMAGE_HANDLER.get().into_iter().for_each(|handler| handler()),
        Err(error) => tracing::error!(%error, "cannot mark the store as damaged"),
    }
    exit_on_failure(directory, error)
}

pub(crate) fn exit_on_failure(directory: &Path, error: impl Display) -> ! {
    tracing::error!(?directory, %error, "stopping after a storage failure");
    // A command that uses a temporary store has no logger.
    if !tracing::dispatcher::has_been_set() {
        eprintln!("error: storage failure in directory={directory:?}: {error}");
    }
    // The lock keeps another failing thread from exiting during the removal.
    let temporary_directories = TEMPORARY_DIRECTORIES.lock();
    if temporary_directories.iter().any(|path| path == directory) {
        _ = fs::remove_dir_all(directory);
    }
    exit_immediately(STORAGE_FAILURE_EXIT_CODE)
}

/// The corruption that an earlier process found in the database at `directory`.
pub(crate) fn read_damage_marker(directory: &Path) -> Option<String> {
    Some(fs::read(directory.join(DAMAGE_MARKER_FILE)).ok()?.escape_ascii().to_string())
}
