//! The production state store: one RocksDB database per node.

mod compaction_pacer;
mod database;
pub(crate) mod failure;
mod space;
mod state;
mod tombstones;

pub use database::{OpenError, OpenMode};
pub use failure::{STORAGE_FAILURE_EXIT_CODE, exit_immediately};
pub use space::measure_disk_space;
pub use state::{RocksState, StateOptions};
