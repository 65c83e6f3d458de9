//! A node's two stores, each shared by all of its Raft groups: the log, which is synced before
//! anything is acknowledged, and the state store, which is flushed lazily and rebuilt from the log.
//!
//! No method returns an error. An implementation that meets an I/O error or corruption after it
//! has opened stops the process, because continuing could acknowledge a write that was lost.

mod buffered_state;
mod log;
mod memory;
#[cfg(feature = "rocksdb")]
pub mod rocks;
#[cfg(feature = "rocksdb")]
pub mod segmented_log;
mod state;

pub use buffered_state::BufferedState;
pub use log::{EntryKind, LogEntry, LogRecord, LogSequence, LogStore, StoredReplica};
pub use memory::{MemoryDisk, log::MemoryLog, state::MemoryState};
pub use state::{AppliedState, SnapshotReader, StateStore};
