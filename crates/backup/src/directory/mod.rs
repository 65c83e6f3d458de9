//! The directory of a continuous backup.
//!
//! ```text
//! head              the newest committed cut, and the committed length of the last change file
//! TIME-OFFSET.base  the archive of the cut at TIME; the next cut is at OFFSET of its change file
//! TIME.changes      the cuts after the one at TIME, each as an archive of writes
//! settings          the retention, and the random part of the directory's ID
//! lock              locked by the writer
//! partial-*         unfinished files
//! ```
//!
//! A cut is identified by its time in Unix microseconds, and the times of two cuts differ by a
//! millisecond or more. The checksums of a cut's writes cover the time of the preceding cut, so
//! writes never apply to another state. `head` also has the framing of an archive.
//!
//! Invariant: the files that lead from a base to the cut in `head` are durable. For example, to
//! commit cut 7 the writer appends it to `4.changes`, syncs that, and then replaces `head`. A crash
//! before the replacement leaves cut 6, and the next writer truncates `4.changes`. A merge adds
//! `7-OFFSET.base`, and deletes an earlier base only once that is durable.
//!
//! See `journal/design/continuous-backup.md`.

mod indexed_archive;
mod layout;
mod merge;
mod reader;
mod retention;
mod sorted_changes;
#[cfg(test)]
mod tests;
mod writer;

#[cfg(test)]
pub use layout::{Head, Settings};
pub use reader::{DirectoryStatus, export_cut, export_newest_control_group, get_directory_status};
pub use writer::{BackgroundJob, DirectoryWriter, PendingCut};

/// Called between steps of long work, which ends with its error.
type CancellationCheck = dyn Fn() -> anyhow::Result<()> + Sync;
