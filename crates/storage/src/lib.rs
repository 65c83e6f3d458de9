//! A node's two stores, each shared by all of its Raft groups: the log, which is synced before
//! anything is acknowledged, and the state store, which is flushed lazily and rebuilt from the log.
//!
//! No method returns an error. An implementation that meets an I/O error or corruption after it
//! has opened stops the process, because continuing could acknowledge a write that was lost. Only
//! a scrub, a salvage and the prefetching of a snapshot outlive damage.

mod buffered_state;
mod incomplete_log;
mod log;
mod memory;
mod replica_fence;
#[cfg(feature = "rocksdb")]
pub mod rocks;
#[cfg(feature = "rocksdb")]
pub mod segmented_log;
mod state;
#[cfg(feature = "rocksdb")]
mod uncached;

pub use buffered_state::BufferedState;
pub use incomplete_log::{is_log_incomplete, mark_log_incomplete};
pub use log::{EntryKind, LogEntry, LogRecord, LogSequence, LogStore, StoredReplica};
pub use memory::{MemoryDisk, log::MemoryLog, state::MemoryState};
pub use replica_fence::is_replica_fenced;
pub use state::{AppliedState, DamagedRows, SnapshotReader, StateStore};
#[cfg(feature = "rocksdb")]
pub use uncached::UncachedReader;
