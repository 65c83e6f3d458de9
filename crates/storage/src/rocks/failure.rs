//! Stops the process when an open store fails.
//!
//! After a failed write or sync, the page cache no longer says what is on disk, so the operation
//! is never retried. The process exits before the write can be acknowledged.

use std::{fmt::Display, fs, path::Path};

use rocksdb::{DB, ErrorKind};

/// `EX_IOERR` of sysexits(3).
pub const STORAGE_FAILURE_EXIT_CODE: i32 = 74;

/// Opening a database does not read every block. This file in its directory records corruption
/// that was found later, so that the next start replaces the store instead of failing again.
const DAMAGE_MARKER_FILE: &str = "DAMAGED";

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
    result.unwrap_or_else(|error| match error.kind() {
        ErrorKind::Corruption => exit_on_corruption(database.path(), error),
        _ => exit_on_failure(database.path(), error),
    })
}

pub(crate) fn exit_on_corruption(directory: &Path, error: impl Display) -> ! {
    if let Err(error) = mark_damaged(directory, &error.to_string()) {
        tracing::error!(%error, "cannot mark the store as damaged");
    }
    exit_on_failure(directory, error)
}

pub(crate) fn mark_damaged(directory: &Path, message: &str) -> std::io::Result<()> {
    fs::write(directory.join(DAMAGE_MARKER_FILE), message)
}

pub(crate) fn exit_on_failure(directory: &Path, error: impl Display) -> ! {
    tracing::error!(?directory, %error, "stopping after a storage failure");
    exit_immediately(STORAGE_FAILURE_EXIT_CODE)
}

/// The corruption that an earlier process found in the database at `directory`.
pub(crate) fn read_damage_marker(directory: &Path) -> Option<String> {
    Some(fs::read(directory.join(DAMAGE_MARKER_FILE)).ok()?.escape_ascii().to_string())
}
