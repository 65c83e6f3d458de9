//! Measures the free disk space, and returns that of deleted rows.
//!
//! RocksDB frees deleted rows only in compactions, which new writes trigger. The end of a burst would
//! therefore free nothing, and neither would terminating a component on a disk so full that none may
//! grow. See `journal/design/disk-limits.md` and `journal/design/shared-values.md`.

use std::{
    io,
    path::Path,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rocksdb::{BottommostLevelCompaction, CompactOptions, DB};
use vatwork_types::DiskSpace;

use super::garbage::{Deletions, take_garbage_ranges};

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The pause after compacting, as a multiple of its duration.
const PAUSE_FACTOR: u32 = 4;

pub fn measure_disk_space(directory: &Path) -> io::Result<DiskSpace> {
    let status = rustix::fs::statvfs(directory)?;
    let to_bytes = |block_count: u64| block_count.saturating_mul(status.f_frsize);
    Ok(match status.f_blocks {
        // The file system has no fixed size.
        0 => DiskSpace::default(),
        block_count => DiskSpace::new(to_bytes(status.f_bavail), to_bytes(block_count)),
    })
}

/// Compacts tables that hold much garbage, and the whole store while its disk is nearly full. Dropping
/// it ends all background work of the store.
pub(super) struct SpaceReclaimer {
    database: Arc<DB>,
    thread: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl SpaceReclaimer {
    pub(super) fn start(database: Arc<DB>, deletions: Arc<Mutex<Deletions>>) -> Self {
        let ((stop_sender, stop_receiver), compacted) = (mpsc::channel(), database.clone());
        let thread = thread::Builder::new()
            .name("state-reclaimer".to_owned())
            .spawn(move || run_compactions(&compacted, &deletions, &stop_receiver))
            .expect("the reclaimer thread must start");
        Self { database, thread: Some((stop_sender, thread)) }
    }
}

impl Drop for SpaceReclaimer {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            self.database.cancel_all_background_work(false);
            thread.join().expect("the reclaimer thread must not panic");
        }
    }
}

fn run_compactions(
    database: &DB,
    deletions: &Mutex<Deletions>,
    stop_receiver: &mpsc::Receiver<()>,
) {
    let (mut pause, mut compacted_sequence) = (CHECK_INTERVAL, 0);
    // Moving the deletions down suffices, and rewriting the last level would need space.
    let mut options = CompactOptions::default();
    options.set_bottommost_level_compaction(BottommostLevelCompaction::Skip);
    while stop_receiver.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
        let (start_time, sequence) = (Instant::now(), database.latest_sequence_number());
        let is_nearly_full = measure_disk_space(database.path())
            .is_ok_and(|space| space.get_available_bytes() < space.get_reserve_bytes());
        if is_nearly_full && sequence != compacted_sequence {
            tracing::warn!(directory = ?database.path(), "compacting because the disk is nearly full");
            database.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
            compacted_sequence = sequence;
        }
        for (start, end) in take_garbage_ranges(database, deletions) {
            database.compact_range_opt(Some(start), Some(end), &options);
        }
        pause = CHECK_INTERVAL.max(start_time.elapsed() * PAUSE_FACTOR);
    }
}
