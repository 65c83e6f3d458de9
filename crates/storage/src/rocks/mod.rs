//! The production stores: two RocksDB databases per node.

mod database;
mod failure;
mod log;
mod log_keys;
mod log_writer;
mod state;

pub use database::{OpenError, OpenMode};
pub use failure::{STORAGE_FAILURE_EXIT_CODE, exit_immediately};
pub use log::{RocksLog, RocksLogHandle};
pub use log_writer::LogStatistics;
pub use state::{RocksState, StateOptions};
