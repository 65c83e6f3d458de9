//! The client side of backups: captures a consistent cut of a running cluster, stores it in an
//! archive, loads an archive into a new cluster, and recounts the references in either. A cut also
//! serves to replace lost shards.

pub mod archive;
mod batches;
mod capture;
mod clock;
mod cluster;
mod confirmations;
mod continuous;
mod conversion;
mod cut;
mod directory;
pub mod feed;
mod files;
mod images;
mod primary;
mod recount;
mod replacement;
mod restore;

pub use capture::ChunkSink;
pub use clock::{format_time, get_unix_time_us};
pub use cluster::{Cluster, Progress};
pub use continuous::{BackupEvent, BackupRole, ContinuousBackup};
pub use directory::{DirectoryStatus, get_directory_status};
pub use files::{ArchiveSummary, write_backup};
pub use recount::{recount_archive, recount_cluster};
pub use replacement::replace_shards;
pub use restore::{RestoreOptions, RestoreSummary, restore_backup};
pub use vatwork_kernel::{AuditReport, LossReport};
