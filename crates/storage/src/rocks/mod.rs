//! The production state store: one RocksDB database per node.

mod database;
pub(crate) mod failure;
mod garbage;
mod salvage;
mod space;
mod state;
mod tombstones;
mod view;

pub use database::{OpenError, OpenMode};
pub use failure::{
    STORAGE_FAILURE_EXIT_CODE, exit_immediately, remove_on_failure, set_damage_handler,
};
pub use space::measure_disk_space;
pub use state::{RocksState, StateOptions};
pub use view::StateView;
