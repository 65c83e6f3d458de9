//! The thread that reads everything in the data directory in passes, so that damage is repaired
//! while the other replicas are still intact. See `journal/design/scrub-and-repair.md`.

use std::{
    fs,
    io::{self, Read},
    ops::ControlFlow,
    path::{Path, PathBuf},
    sync::{
        Arc, MutexGuard,
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant, SystemTime},
};

use serde::{Deserialize, Serialize};
use vatwork_engine::{CodeCache, lower_thread_priority};
use vatwork_storage::{
    LogStore, UncachedReader,
    rocks::{OpenError, RocksState, StateView},
    segmented_log::{LogScrubber, SegmentedLogHandle},
};
use vatwork_types::{ShardId, storage_status::StorageStatus};

use super::{
    HEADER_FILE_NAME, STORE_DIRECTORY_NAME, Store, StoreHeader,
    findings::{Findings, RepairCallback},
    replacement::list_preserved_stores,
    write_header,
};

const PROGRESS_FILE_NAME: &str = "scrub.toml";
/// The pause after a pass, as a multiple of its duration at the configured rate.
const PAUSE_FACTOR: u32 = 9;
/// Also the delay after a start, during which the node catches up.
const MIN_PAUSE: Duration = Duration::from_secs(5);
const MAX_PAUSE: Duration = Duration::from_secs(24 * 3600);
/// The thread sleeps after this much work, which takes well under a millisecond of CPU time.
const SLICE_BYTES: u64 = 128 << 10;
/// Charged for each row besides its size, because small rows cost more CPU time than I/O.
const ROW_OVERHEAD_BYTES: usize = 32;
/// A view pins obsolete table files or memtables, so it is reopened after this long.
const MAX_VIEW_AGE: Duration = Duration::from_secs(5);

/// Lets a pass span restarts. It is not synced, and losing it only repeats work.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    /// The next row of the pass in progress.
    cursor: Option<Cursor>,
    pass_bytes: u64,
    previous_pass_bytes: u64,
    pass_end_unix_s: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Cursor {
    shard: ShardId,
    #[serde(with = "hex")]
    key: Vec<u8>,
}

/// Dropping it stops the thread.
pub(crate) struct Scrubber {
    data_directory: PathBuf,
    findings: Arc<Findings>,
    thread: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Scrubber {
    pub(crate) fn start(
        store: &Store,
        code_cache: Arc<CodeCache>,
        bytes_per_second: u64,
        set_repair: RepairCallback,
    ) -> io::Result<Self> {
        let data_directory = store.data_directory.clone();
        let text = fs::read(data_directory.join(PROGRESS_FILE_NAME)).unwrap_or_default();
        let progress: Progress = toml::from_slice(&text).unwrap_or_default();
        let status = StorageStatus {
            pass_bytes: progress.pass_bytes,
            previous_pass_bytes: progress.previous_pass_bytes,
            pass_end_unix_s: progress.pass_end_unix_s,
            preserved_stores: list_preserved_stores(&data_directory),
            ..StorageStatus::default()
        };
        let findings = Arc::new(Findings::new(data_directory.clone(), status, set_repair));
        let listener = findings.clone();
        store.database.set_snapshot_damage_listener(move |shard, error| {
            listener.report_damage(error, Some(shard));
        });
        let (stop_sender, stop_receiver) = mpsc::channel();
        let task = ScrubTask {
            data_directory: data_directory.clone(),
            header: store.header,
            log: store.log.create_handle(|| ()),
            segments: store.log.create_scrubber(),
            database: store.database.clone(),
            code_cache,
            pacer: Pacer {
                findings: findings.clone(),
                stop_receiver,
                bytes_per_second,
                slice_bytes: 0,
                is_stopped: false,
            },
        };
        let builder = thread::Builder::new().name("scrubber".to_owned());
        let thread = builder.spawn(|| task.run_passes(progress))?;
        Ok(Self { data_directory, findings, thread: Some((stop_sender, thread)) })
    }

    pub(crate) fn get_status(&self) -> StorageStatus {
        let mut status = self.findings.lock_status().clone();
        // The list was read at the start. It is usually empty, so this costs no system call.
        status.preserved_stores.retain(|name| self.data_directory.join(name).exists());
        status
    }
}

impl Drop for Scrubber {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            thread.join().expect("the scrub's thread must not panic");
        }
    }
}

/// Counts the bytes that are read, and limits their rate.
struct Pacer {
    findings: Arc<Findings>,
    stop_receiver: Receiver<()>,
    bytes_per_second: u64,
    slice_bytes: u64,
    is_stopped: bool,
}

impl Pacer {
    fn sleep_for(&mut self, duration: Duration) {
        self.is_stopped =
            self.stop_receiver.recv_timeout(duration) != Err(RecvTimeoutError::Timeout);
    }

    fn get_duration(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64)
    }

    fn add_bytes(&mut self, byte_count: usize) {
        self.slice_bytes += byte_count as u64;
        if self.slice_bytes >= SLICE_BYTES {
            self.end_slice();
        }
    }

    fn end_slice(&mut self) {
        let byte_count = std::mem::take(&mut self.slice_bytes);
        let mut status = self.findings.lock_status();
        status.scrubbed_bytes += byte_count;
        status.pass_bytes += byte_count;
        drop(status);
        self.sleep_for(self.get_duration(byte_count));
    }

    /// Reads the rows of `cursor.shard` until `deadline`. Returns whether it reached their end.
    fn scan_shard(
        &mut self,
        view: &StateView,
        cursor: &mut Cursor,
        deadline: Instant,
    ) -> Result<bool, OpenError> {
        let mut next_key = None;
        view.scan_shard(cursor.shard, &cursor.key, |key, value| {
            self.add_bytes(key.len() + value.len() + ROW_OVERHEAD_BYTES);
            if self.slice_bytes == 0
                && (self.is_stopped || Instant::now() >= deadline || view.exceeds_space_budget())
            {
                next_key = Some([key, &[0]].concat());
                return ControlFlow::Break(());
            }
            ControlFlow::Continue(())
        })?;
        Ok(next_key.map(|key| cursor.key = key).is_none())
    }
}

struct ScrubTask {
    data_directory: PathBuf,
    header: StoreHeader,
    log: SegmentedLogHandle,
    segments: LogScrubber,
    database: Arc<RocksState>,
    code_cache: Arc<CodeCache>,
    pacer: Pacer,
}

impl ScrubTask {
    fn lock_status(&self) -> MutexGuard<'_, StorageStatus> {
        self.pacer.findings.lock_status()
    }

    fn run_passes(mut self, mut progress: Progress) {
        lower_thread_priority();
        loop {
            self.pacer.sleep_for(self.get_remaining_pause(&progress));
            match self.run_pass(progress.cursor.take()) {
                _ if self.pacer.is_stopped => return,
                Ok(()) => progress = self.finish_pass(),
                Err(error) => {
                    tracing::warn!(%error, "the scrub cannot read the store, and restarts")
                }
            }
        }
    }

    fn get_remaining_pause(&self, progress: &Progress) -> Duration {
        let pass_bytes = if progress.cursor.is_some() { 0 } else { progress.previous_pass_bytes };
        let pause = self.pacer.get_duration(pass_bytes).min(MAX_PAUSE) * PAUSE_FACTOR;
        let elapsed = Duration::from_secs(read_unix_s().saturating_sub(progress.pass_end_unix_s));
        pause.min(MAX_PAUSE).saturating_sub(elapsed).max(MIN_PAUSE)
    }

    /// The rows come last, so that `cursor` is all that a restart needs.
    fn run_pass(&mut self, cursor: Option<Cursor>) -> anyhow::Result<()> {
        if cursor.is_none() {
            self.lock_status().pass_bytes = 0;
            self.scrub_header()?;
            self.scrub_log()?;
            self.scrub_machine_code();
        }
        self.scrub_state(cursor.unwrap_or_default())?;
        self.pacer.end_slice();
        Ok(())
    }

    fn finish_pass(&self) -> Progress {
        let mut status = self.lock_status();
        status.previous_pass_bytes = std::mem::take(&mut status.pass_bytes);
        status.pass_end_unix_s = read_unix_s();
        drop(status);
        self.pacer.findings.finish_pass();
        self.save_progress(None)
    }

    fn save_progress(&self, cursor: Option<Cursor>) -> Progress {
        let StorageStatus { pass_bytes, previous_pass_bytes, pass_end_unix_s, .. } =
            *self.lock_status();
        let progress = Progress { cursor, pass_bytes, previous_pass_bytes, pass_end_unix_s };
        // Findings are not stored, so the next process has to start a pass to repeat them.
        let is_intact = self.lock_status().findings.is_empty();
        let text = match is_intact {
            true => toml::to_string(&progress).expect("the progress is serializable"),
            false => String::new(),
        };
        if let Err(error) = fs::write(self.data_directory.join(PROGRESS_FILE_NAME), text) {
            tracing::warn!(%error, "cannot save the progress of the scrub");
        }
        progress
    }

    /// Records `error` if it is damage, and returns it otherwise.
    fn report_damage(&self, error: OpenError, shard: Option<ShardId>) -> Result<(), OpenError> {
        let OpenError::Damaged { .. } = error else { return Err(error) };
        self.pacer.findings.report_damage(&error, shard);
        Ok(())
    }

    fn read_file(&mut self, path: &Path) -> io::Result<Vec<u8>> {
        let mut contents = Vec::new();
        UncachedReader::open(path, |byte_count| self.pacer.add_bytes(byte_count))?
            .read_to_end(&mut contents)?;
        Ok(contents)
    }

    fn record_replaced_file(&self, path: &Path) {
        tracing::warn!(?path, "the scrub replaced a damaged file");
        self.lock_status().replaced_file_count += 1;
    }

    fn scrub_header(&mut self) -> anyhow::Result<()> {
        let directory = self.data_directory.join(STORE_DIRECTORY_NAME);
        let path = directory.join(HEADER_FILE_NAME);
        let header = self.read_file(&path).ok().and_then(|text| toml::from_slice(&text).ok());
        if header.as_ref() != Some(&self.header) {
            write_header(&directory, &self.header)?;
            self.record_replaced_file(&path);
        }
        Ok(())
    }

    fn scrub_log(&mut self) -> Result<(), OpenError> {
        for number in self.segments.list_segment_numbers() {
            if !self.pacer.is_stopped
                && let Err(error) =
                    self.segments.verify_segment(number, |count| self.pacer.add_bytes(count))
            {
                self.report_damage(error, None)?;
            }
        }
        Ok(())
    }

    /// A deleted file is fetched or compiled again when it is next needed.
    fn scrub_machine_code(&mut self) {
        let cache = self.code_cache.clone();
        for path in cache.list_files() {
            if !self.pacer.is_stopped && cache.remove_if_damaged(&path, |path| self.read_file(path))
            {
                self.record_replaced_file(&path);
            }
        }
    }

    fn scrub_state(&mut self, mut cursor: Cursor) -> Result<(), OpenError> {
        let shards = self.log.list_shards();
        let mut shards = Vec::from_iter(shards.into_iter().filter(|&shard| shard >= cursor.shard));
        shards.reverse();
        while !shards.is_empty() && !self.pacer.is_stopped {
            let view = match self.database.open_disk_view() {
                Ok(view) => view,
                // The rebuild reads every row.
                Err(error) => return self.report_damage(error, None),
            };
            let deadline = Instant::now() + MAX_VIEW_AGE;
            let failure = loop {
                let Some(&shard) = shards.last() else { return Ok(()) };
                if shard != cursor.shard {
                    cursor = Cursor { shard, key: Vec::new() };
                }
                match self.pacer.scan_shard(&view, &mut cursor, deadline) {
                    Ok(true) => shards.pop(),
                    Ok(false) => break None,
                    Err(error) => break Some(error),
                };
            };
            drop(view);
            if let Some(error) = failure {
                let is_lost = !self.is_shard_readable(cursor.clone());
                self.report_damage(error, is_lost.then_some(cursor.shard))?;
                shards.pop();
            }
            self.save_progress(Some(cursor.clone()));
        }
        Ok(())
    }

    /// The running store may still have what its files lack, in a cache or an open descriptor.
    fn is_shard_readable(&mut self, mut cursor: Cursor) -> bool {
        while !self.pacer.is_stopped {
            let (view, deadline) = (self.database.open_live_view(), Instant::now() + MAX_VIEW_AGE);
            match self.pacer.scan_shard(&view, &mut cursor, deadline) {
                Ok(false) => {}
                result => return result.is_ok(),
            }
        }
        false
    }
}

fn read_unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
