//! The production [`LogStore`]: segment files that are written with zeros in advance, overwritten,
//! and reused. A sync then changes no file system metadata, which makes it several times cheaper
//! than the sync of an append. See `journal/design/segmented-log.md`.

mod frame;
mod index;
mod pacing;
mod position;
mod queue;
mod recovery;
mod salvage;
mod scrub;
mod segment;
mod writer;

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use vatwork_types::ShardId;

use self::{
    index::{LogIndex, create_damage_error},
    position::{LogPosition, PositionFile},
    queue::{CommitQueue, SyncCallback},
    recovery::recover_log,
    segment::{Segment, SegmentAllocator},
    writer::LogWriter,
};
pub use self::{
    position::reset_synced_position, salvage::LogSalvage, scrub::LogScrubber, writer::LogStatistics,
};
use crate::{
    LogEntry, LogRecord, LogSequence, LogStore, StoredReplica,
    rocks::{
        OpenError, OpenMode,
        failure::{exit_on_corruption, exit_on_failure, read_damage_marker},
    },
};

pub const DEFAULT_SEGMENT_BYTES: u64 = 8 << 20;
/// A killed process keeps the lock until the operating system has freed its files, which can be
/// well after it has lost the lock on its pid file.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(10);

fn lock_directory(directory: &Path) -> io::Result<File> {
    let (file, deadline) = (File::open(directory)?, Instant::now() + LOCK_TIMEOUT);
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                thread::sleep(LOCK_RETRY_DELAY)
            }
            result => return Ok(result.map(|()| file)?),
        }
    }
}

/// Owns the log's threads. Dropping it syncs every submitted batch and stops them.
pub struct SegmentedLog {
    shared: Arc<SharedLog>,
    threads: Vec<JoinHandle<()>>,
    _directory_lock: File,
}

/// One submitter's access to a [`SegmentedLog`].
pub struct SegmentedLogHandle {
    shared: Arc<SharedLog>,
    on_sync: SyncCallback,
}

/// What the writer thread shares with submitters and readers.
struct SharedLog {
    directory: PathBuf,
    queue: CommitQueue,
    /// A segment's file is not reused while a reader holds this lock. `find_entry` reads without it.
    index: RwLock<LogIndex>,
    statistics: Mutex<LogStatistics>,
    sync_interval: Mutex<Duration>,
}

fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::NotFound | ErrorKind::UnexpectedEof)
}

/// An I/O error of a read is an unreadable sector. That of a write says nothing about stored data.
fn classify_read_error(error: io::Error) -> io::Error {
    match error.raw_os_error() {
        Some(libc::EIO) => create_damage_error(format!("cannot read a segment: {error}")),
        _ => error,
    }
}

fn convert_error(directory: &Path, error: &io::Error) -> OpenError {
    let (directory, message) = (directory.to_owned(), error.to_string());
    match is_damage(error) {
        true => OpenError::Damaged { directory, message },
        false => OpenError::Unavailable { directory, message },
    }
}

impl SharedLog {
    fn unwrap_or_exit<T>(&self, result: io::Result<T>) -> T {
        result.unwrap_or_else(|error| match is_damage(&error) {
            true => exit_on_corruption(&self.directory, error),
            false => exit_on_failure(&self.directory, error),
        })
    }

    fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        task: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
    ) -> JoinHandle<()> {
        let shared = self.clone();
        thread::Builder::new()
            .name(name.to_owned())
            .spawn(move || shared.unwrap_or_exit(task(&shared.directory)))
            .expect("a thread of the log must start")
    }
}

impl SegmentedLog {
    /// `segment_bytes` is the size of new segments, and may differ between runs.
    pub fn open(directory: &Path, mode: OpenMode, segment_bytes: u64) -> Result<Self, OpenError> {
        Self::open_directory(directory, mode, segment_bytes)
            .map_err(|error| convert_error(directory, &error))
    }

    fn open_directory(directory: &Path, mode: OpenMode, segment_bytes: u64) -> io::Result<Self> {
        if let Some(message) = read_damage_marker(directory) {
            return Err(create_damage_error(message));
        }
        if mode == OpenMode::Create {
            fs::create_dir_all(directory)?;
        }
        let directory_lock = lock_directory(directory)?;
        if mode == OpenMode::Create && fs::read_dir(directory)?.next().is_none() {
            Segment::create(directory, 0, segment_bytes)?;
            reset_synced_position(directory, false)?;
        }
        let (index, spares) = recover_log(directory)?;
        let (event_sender, events) = mpsc::channel();
        let (spare_sender, spare_receiver) = mpsc::channel();
        let allocator = SegmentAllocator {
            full_bytes: segment_bytes,
            next_number: index.get_write_position().0.name.number + spares.len() as u64 + 1,
            spare_count: spares.len(),
            events,
            spares: spare_sender,
        };
        for mut spare in spares {
            spare.extend_to_min_bytes()?;
            assert!(allocator.spares.send(spare).is_ok(), "the receiver exists");
        }
        let position_file = PositionFile::open(directory, LogPosition::from_index(&index))?;
        let shared = Arc::new(SharedLog {
            directory: directory.to_owned(),
            queue: CommitQueue::default(),
            index: RwLock::new(index),
            statistics: Mutex::default(),
            sync_interval: Mutex::default(),
        });
        let writer = LogWriter::new(
            shared.clone(),
            position_file,
            segment_bytes,
            event_sender,
            spare_receiver,
        );
        let threads = vec![
            shared.spawn_thread("log-writer", |_| writer.write_groups()),
            shared.spawn_thread("log-allocator", |directory| allocator.serve_writer(directory)),
        ];
        Ok(Self { shared, threads, _directory_lock: directory_lock })
    }

    /// The writer thread calls `on_sync`, which must not block, after each sync that covered a
    /// batch of this handle.
    pub fn create_handle(&self, on_sync: impl Fn() + Send + Sync + 'static) -> SegmentedLogHandle {
        SegmentedLogHandle { shared: self.shared.clone(), on_sync: Arc::new(on_sync) }
    }

    /// Sets the least time between the starts of two syncs that overlap with further batches.
    pub fn set_sync_interval(&self, interval: Duration) {
        *self.shared.sync_interval.lock() = interval;
    }

    pub fn get_statistics(&self) -> LogStatistics {
        *self.shared.statistics.lock()
    }

    fn stop_threads(&mut self) {
        self.shared.queue.close();
        for thread in self.threads.drain(..) {
            thread.join().expect("a thread of the log must not panic");
        }
    }
}

impl Drop for SegmentedLog {
    fn drop(&mut self) {
        self.stop_threads();
    }
}

impl LogStore for SegmentedLogHandle {
    fn submit_batch(&self, records: Vec<LogRecord>) -> LogSequence {
        self.shared.queue.enqueue_batch(records, false, &self.on_sync)
    }

    fn submit_unreplicated_batch(&self, records: Vec<LogRecord>) -> LogSequence {
        self.shared.queue.enqueue_batch(records, true, &self.on_sync)
    }

    fn get_durable_sequence(&self) -> LogSequence {
        self.shared.queue.get_durable_sequence()
    }

    fn list_shards(&self) -> Vec<ShardId> {
        self.shared.index.read().replica_records.keys().copied().collect()
    }

    fn load_replica(&self, shard: ShardId) -> Option<StoredReplica> {
        let index = self.shared.index.read();
        let record = index.replica_records.get(&shard)?.value.clone();
        Some(StoredReplica { record, entry_indexes: index.get_entry_indexes(shard) })
    }

    fn read_entries(&self, shard: ShardId, indexes: Range<u64>, max_bytes: usize) -> Vec<LogEntry> {
        let (mut entries, mut buffer, mut byte_count) = (Vec::new(), Vec::new(), 0);
        for entry_index in indexes {
            // Locked for each entry, so that the writer waits for one read at most.
            let index = self.shared.index.read();
            let entry = index.read_entry(index.entries[&shard][&entry_index], &mut buffer);
            let entry = self.shared.unwrap_or_exit(entry);
            byte_count += entry.payload.len();
            entries.push(entry);
            if byte_count >= max_bytes {
                break;
            }
        }
        entries
    }

    fn find_entry(&self, shard: ShardId, entry_index: u64) -> Option<LogEntry> {
        let mut failed_location = None;
        loop {
            // Every commit waits for this lock, so the read, which may be slow, is outside it.
            let (location, segment) = self.shared.index.read().locate_entry(shard, entry_index)?;
            match location.read_entry(&segment, &mut Vec::new()) {
                Ok(entry) => return Some(entry),
                // The writer may have relocated the entry and reused the segment's file.
                Err(_) if failed_location != Some(location) => failed_location = Some(location),
                Err(_) => return None,
            }
        }
    }

    fn get_metadata(&self, key: &str) -> Option<Bytes> {
        Some(self.shared.index.read().metadata.get(key)?.value.clone())
    }
}
