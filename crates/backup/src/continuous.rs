//! Keeps a [directory](crate::directory) current with the cuts of a change feed.
//!
//! Invariant: the cluster is told of a cut only once that is durable, and only after the feed has
//! found that the directory belongs to the cluster's history. No cut follows one that a rewind of
//! the cluster has undone, because the newest cut must hold every released event.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Error, Result, anyhow, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use vatwork_control::is_archived_row;
use vatwork_kernel::{parse_stream_end, parse_stream_epoch_end};
use vatwork_replication::get_history_number;
use vatwork_types::{
    ShardId,
    backup::BackupDirectoryId,
    state::{Write, WriteSet},
    streams::StreamPosition,
};

use crate::{
    Cluster,
    capture::ChunkSink,
    confirmations::{Confirmations, create_confirmations, send_confirmations},
    directory::{BackgroundJob, DirectoryWriter, PendingCut},
    feed::{ChangeFeed, CutDescription, FeedCheckpoint, is_retryable},
    primary::PrimaryRole,
};

/// Each cut briefly holds every shard's responses. This leaves time for a cut and a failed attempt
/// before the previous cut is 5 s old.
const CUT_INTERVAL: Duration = Duration::from_secs(2);
/// A merge also verifies the files, so only a directory with few changes needs this.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(3600);
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BackupRole {
    /// Confirms its cuts to the cluster, which then releases their events. Unless it `takes_over`,
    /// it fails if another directory has had this role.
    Primary { takes_over: bool },
    /// Confirms nothing.
    Secondary,
}

pub enum BackupEvent<'a> {
    /// The directory already had an intact cut of this time.
    Opened {
        unix_time_us: u64,
    },
    Committed {
        unix_time_us: u64,
    },
    /// An attempt has failed, and another follows.
    Delayed(&'a Error),
    /// The newest cut cannot be restored, so the next one copies every row again.
    Damaged(&'a Error),
}

/// Committed with each cut.
#[derive(Serialize, Deserialize)]
struct ResumeState {
    checkpoint: FeedCheckpoint,
    /// Of the shards that have used a stream. One that has only hosted a producer has `START`.
    stream_ends: BTreeMap<ShardId, StreamPosition>,
}

impl ResumeState {
    /// Fails if a forced recovery or a rollback of disks lies between this cut and `next`.
    fn check_successor(&self, next: &FeedCheckpoint) -> Result<()> {
        for (&shard, position) in &self.checkpoint.positions {
            let Some(next_position) = next.positions.get(&shard) else { continue };
            if get_history_number(next_position.term) != get_history_number(position.term)
                || next_position.index < position.index
            {
                return Err(describe_rewind(shard));
            }
        }
        Ok(())
    }
}

/// The `stream_ends` that the images of `image_groups` must contain. Every history contains
/// `START`, which has no epoch row.
fn select_unverified_ends(
    stream_ends: &BTreeMap<ShardId, StreamPosition>,
    image_groups: &BTreeSet<ShardId>,
) -> BTreeMap<ShardId, StreamPosition> {
    let mut ends = stream_ends.clone();
    ends.retain(|shard, end| image_groups.contains(shard) && *end != StreamPosition::START);
    ends
}

fn describe_rewind(shard: ShardId) -> Error {
    anyhow!(
        "shard={shard} was recovered or rolled back after the newest cut, which may hold commits that \
         the cluster has lost; keep it for restores, and name a new directory with --take-over"
    )
}

pub struct ContinuousBackup<'a> {
    /// Stops before `writer` releases its lock.
    job: Option<JobThread>,
    writer: DirectoryWriter,
    state: Option<ResumeState>,
    verification_time: Instant,
    report_event: &'a dyn Fn(BackupEvent<'_>),
}

impl<'a> ContinuousBackup<'a> {
    /// Locks the directory at `path` and verifies its newest cut. Cuts stay restorable until they
    /// are older than the newest one by `retention`, which defaults to the directory's previous one.
    pub fn open(
        path: &Path,
        retention: Option<Duration>,
        report_event: &'a dyn Fn(BackupEvent<'_>),
    ) -> Result<Self> {
        let writer = DirectoryWriter::open(path, retention)?;
        let state = writer.get_newest_cut().map(|(_, bytes)| postcard::from_bytes(bytes));
        let state = state.transpose().context("its file \"head\" is of another build")?;
        let mut backup =
            Self { job: None, writer, state, verification_time: Instant::now(), report_event };
        backup.handle_damage(backup.writer.verify_newest_cut())?;
        if let Some((unix_time_us, _)) = backup.writer.get_newest_cut()
            && !backup.writer.needs_base()
        {
            report_event(BackupEvent::Opened { unix_time_us });
        }
        Ok(backup)
    }

    /// Ends only with an error that a repetition would not avoid. It can be cancelled at any time.
    pub async fn run(&mut self, cluster: Cluster<'_>, role: BackupRole) -> Result<Infallible> {
        let (sender, receiver) = watch::channel(Confirmations::new());
        tokio::select! {
            result = self.copy_cuts(cluster, role, &sender) => result,
            () = send_confirmations(cluster, receiver) => unreachable!("the sender exists"),
        }
    }

    async fn copy_cuts(
        &mut self,
        cluster: Cluster<'_>,
        role: BackupRole,
        confirmations: &watch::Sender<Confirmations>,
    ) -> Result<Infallible> {
        let mut feed = loop {
            match self.open_feed(cluster).await {
                Ok(feed) => break feed,
                Err(error) => self.handle_failure(error)?,
            }
            tokio::time::sleep(RETRY_DELAY).await;
        };
        self.writer.discard_uncommitted_files()?;
        self.writer.store_settings()?;
        let mut primary_role = match role {
            BackupRole::Primary { takes_over } => {
                Some(PrimaryRole::new(self.writer.get_id()?, takes_over))
            }
            BackupRole::Secondary => None,
        };
        // The directory that the newest cut of this process names.
        let (mut primary_backup, mut next_cut_time) = (None, Instant::now());
        loop {
            self.maintain_files()?;
            if let Some(role) = &mut primary_role {
                while !role.is_named_by(primary_backup) {
                    match role.claim_role(cluster).await {
                        Ok(()) => primary_backup = Some(self.writer.get_id()?),
                        Err(error) => {
                            self.handle_failure(error)?;
                            tokio::time::sleep(RETRY_DELAY).await;
                        }
                    }
                }
                if let Some(((unix_time_us, _), state)) =
                    self.writer.get_newest_cut().zip(self.state.as_ref())
                    && !self.writer.needs_base()
                {
                    confirmations
                        .send_replace(create_confirmations(unix_time_us, &state.stream_ends));
                }
            }
            tokio::time::sleep_until(next_cut_time.into()).await;
            let start_time = Instant::now();
            next_cut_time = match self.copy_cut(&mut feed).await {
                Ok(directory) => {
                    primary_backup = directory;
                    start_time + CUT_INTERVAL
                }
                Err(error) => self.handle_failure(error).map(|()| start_time + RETRY_DELAY)?,
            };
        }
    }

    async fn open_feed<'b>(&self, cluster: Cluster<'b>) -> Result<ChangeFeed<'b>> {
        let feed = ChangeFeed::open(cluster).await?;
        if let Some(state) = &self.state {
            feed.check_checkpoint(&state.checkpoint).await?;
        }
        Ok(feed)
    }

    /// Returns the primary directory at the time of the cut.
    async fn copy_cut(&mut self, feed: &mut ChangeFeed<'_>) -> Result<Option<BackupDirectoryId>> {
        let is_base = self.writer.needs_base();
        if let Some(state) = self.state.as_ref().filter(|_| is_base) {
            feed.check_checkpoint(&state.checkpoint).await?;
        }
        let previous = self.state.as_ref().filter(|_| !is_base);
        let create_sink =
            |CutDescription { header, image_groups, checkpoint, .. }: &CutDescription| {
                let mut unverified_ends = BTreeMap::new();
                if let Some(state) = &self.state {
                    state.check_successor(checkpoint)?;
                    unverified_ends = select_unverified_ends(&state.stream_ends, image_groups);
                }
                let mut stream_ends =
                    previous.map(|state| state.stream_ends.clone()).unwrap_or_default();
                stream_ends.retain(|shard, _| {
                    header.shards.contains(shard) && !image_groups.contains(shard)
                });
                let cut = self.writer.begin_cut(header.clone(), image_groups)?;
                Ok(CutSink { cut, is_base, stream_ends, unverified_ends })
            };
        let (CutSink { cut, stream_ends, unverified_ends, .. }, description) =
            feed.capture_cut(previous.map(|state| &state.checkpoint), create_sink).await?;
        if let Some(&shard) = unverified_ends.keys().next() {
            return Err(describe_rewind(shard));
        }
        let state = ResumeState { checkpoint: description.checkpoint, stream_ends };
        let unix_time_us = self.writer.commit_cut(cut, postcard::to_stdvec(&state)?)?;
        self.state = Some(state);
        (self.report_event)(BackupEvent::Committed { unix_time_us });
        Ok(description.primary_backup)
    }

    fn handle_failure(&self, error: Error) -> Result<()> {
        if !is_retryable(&error) {
            return Err(error);
        }
        (self.report_event)(BackupEvent::Delayed(&error));
        Ok(())
    }

    fn handle_damage(&mut self, result: Result<()>) -> Result<()> {
        if let Err(error) = result {
            (self.report_event)(BackupEvent::Damaged(&self.writer.handle_damage(error)?));
        }
        Ok(())
    }

    /// Runs one background job at a time, and deletes files only between two jobs.
    fn maintain_files(&mut self) -> Result<()> {
        let result = self.writer.check_file_sizes();
        self.handle_damage(result)?;
        if let Some(mut job) = self.job.take_if(|job| job.is_finished()) {
            self.verification_time = Instant::now();
            self.handle_damage(job.join_thread().context("cannot merge its files"))?;
        }
        if self.job.is_none() && !self.writer.needs_base() {
            self.writer.delete_obsolete_files()?;
            let must_verify = self.verification_time.elapsed() >= VERIFICATION_INTERVAL;
            self.job = self.writer.plan_job(must_verify)?.map(JobThread::start).transpose()?;
        }
        Ok(())
    }
}

struct CutSink {
    cut: PendingCut,
    is_base: bool,
    stream_ends: BTreeMap<ShardId, StreamPosition>,
    /// The previous cut's ends that their shards' images have not yet been found to contain.
    unverified_ends: BTreeMap<ShardId, StreamPosition>,
}

impl ChunkSink for CutSink {
    fn add_chunk(&mut self, shard: ShardId, mut chunk: Bytes) -> Result<()> {
        if shard == ShardId::CONTROL {
            let mut selected_writes = WriteSet::default();
            WriteSet::visit_writes(&chunk, |write| match write {
                Write::Put { key, value } | Write::Insert { key, value }
                    if !is_archived_row((key, value)) =>
                {
                    // An earlier value of the row may be archived.
                    if !self.is_base {
                        selected_writes.push(Write::Delete { key });
                    }
                }
                _ => selected_writes.push(write),
            })?;
            chunk = selected_writes.into_bytes();
        } else {
            WriteSet::visit_writes(&chunk, |write| {
                if let Write::Put { key, value } | Write::Insert { key, value } = write {
                    self.stream_ends.extend(parse_stream_end(key, value).map(|end| (shard, end)));
                    if let Some(previous_end) = self.unverified_ends.get(&shard)
                        && let Some(end) = parse_stream_epoch_end(key, value)
                        && end.epoch == previous_end.epoch
                        && end.sequence >= previous_end.sequence
                    {
                        self.unverified_ends.remove(&shard);
                    }
                }
            })?;
        }
        Ok(self.cut.add_chunk(shard, chunk)?)
    }
}

/// Dropping it cancels the job, which then deletes its unfinished file.
struct JobThread {
    thread: Option<JoinHandle<Result<()>>>,
    is_cancelled: Arc<AtomicBool>,
}

impl JobThread {
    fn start(job: BackgroundJob) -> Result<Self> {
        let is_cancelled = Arc::new(AtomicBool::new(false));
        let flag = is_cancelled.clone();
        let check_cancellation = move || {
            ensure!(!flag.load(Relaxed), "the job is cancelled");
            Ok(())
        };
        let builder = thread::Builder::new().name("merge".to_owned());
        Ok(Self {
            thread: Some(builder.spawn(move || job.run(&check_cancellation))?),
            is_cancelled,
        })
    }

    fn is_finished(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    fn join_thread(&mut self) -> Result<()> {
        let result = self.thread.take().map_or(Ok(Ok(())), JoinHandle::join);
        result.unwrap_or_else(|payload| std::panic::resume_unwind(payload))
    }
}

impl Drop for JobThread {
    fn drop(&mut self) {
        self.is_cancelled.store(true, Relaxed);
        let _ = self.join_thread();
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::{Epoch, ShardId, streams::StreamPosition};

    #[test]
    fn image_need_not_contain_the_end_of_a_partition_without_events() {
        let end = StreamPosition { epoch: Epoch(1), sequence: 5 };
        let ends = [(ShardId(1), end), (ShardId(2), StreamPosition::START), (ShardId(3), end)];
        let actual = super::select_unverified_ends(&ends.into(), &[ShardId(1), ShardId(2)].into());
        assert_eq!(actual, [(ShardId(1), end)].into());
    }

    #[test]
    fn encodings_are_pinned() {
        let mut pins = vatwork_pins::Pins::default();
        pins.add_stored::<crate::directory::Head>("head");
        pins.add_stored::<crate::directory::Settings>("settings");
        pins.add_stored::<super::ResumeState>("resume state");
        pins.assert_pinned("backup_directory");
    }
}
