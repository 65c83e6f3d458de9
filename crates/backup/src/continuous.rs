//! Keeps a [directory](crate::directory) current with the cuts of a change feed.
//!
//! Invariant: the cluster is told of a cut only once that is durable, and only after the feed has
//! found that the directory belongs to the cluster's history.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Error, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use vatwork_control::is_archived_row;
use vatwork_kernel::parse_stream_end;
use vatwork_types::{
    ShardId,
    state::{Write, WriteSet},
    streams::StreamPosition,
};

use crate::{
    Cluster,
    capture::ChunkSink,
    confirmations::{Confirmations, create_confirmations, send_confirmations},
    directory::{BackgroundJob, DirectoryWriter, PendingCut},
    feed::{ChangeFeed, CutDescription, FeedCheckpoint, is_retryable},
    primary::approve_confirmations,
};

/// Each cut briefly holds every shard's responses. This leaves time for a cut and a failed attempt
/// before the previous cut is 5 s old.
pub(crate) const CUT_INTERVAL: Duration = Duration::from_secs(2);
/// A merge also verifies the files, so only a directory with few changes needs this.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(3600);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BackupRole {
    /// Confirms its cuts to the cluster, which then releases their events.
    Primary,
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
    /// Of the shards that have had an event.
    stream_ends: BTreeMap<ShardId, StreamPosition>,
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
    /// are older than the newest one by `retention`.
    pub fn open(
        path: &Path,
        retention: Duration,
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
        let (cut_sender, cut_receiver) = watch::channel(Default::default());
        let opened_time_us = self.writer.get_newest_cut().map_or(0, |(time_us, _)| time_us);
        let approval = approve_confirmations(cluster, opened_time_us, cut_receiver, &sender);
        tokio::select! {
            result = self.copy_cuts(cluster, &cut_sender) => result,
            result = approval, if role == BackupRole::Primary => result,
            () = send_confirmations(cluster, receiver) => unreachable!("the sender exists"),
        }
    }

    async fn copy_cuts(
        &mut self,
        cluster: Cluster<'_>,
        durable_cuts: &watch::Sender<(u64, Confirmations)>,
    ) -> Result<Infallible> {
        let mut feed = loop {
            match self.open_feed(cluster).await {
                Ok(feed) => break feed,
                Err(error) => self.handle_failure(error)?,
            }
            tokio::time::sleep(RETRY_DELAY).await;
        };
        self.writer.discard_uncommitted_files()?;
        let mut next_cut_time = Instant::now();
        loop {
            self.maintain_files()?;
            if let Some(((unix_time_us, _), state)) =
                self.writer.get_newest_cut().zip(self.state.as_ref())
                && !self.writer.needs_base()
            {
                let confirmations = create_confirmations(unix_time_us, &state.stream_ends);
                durable_cuts.send_replace((unix_time_us, confirmations));
            }
            tokio::time::sleep_until(next_cut_time.into()).await;
            let start_time = Instant::now();
            next_cut_time = match self.copy_cut(&mut feed).await {
                Ok(()) => start_time + CUT_INTERVAL,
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

    async fn copy_cut(&mut self, feed: &mut ChangeFeed<'_>) -> Result<()> {
        let is_base = self.writer.needs_base();
        if let Some(state) = self.state.as_ref().filter(|_| is_base) {
            feed.check_checkpoint(&state.checkpoint).await?;
        }
        let previous = self.state.as_ref().filter(|_| !is_base);
        let create_sink = |CutDescription { header, image_groups, .. }: &CutDescription| {
            let mut stream_ends =
                previous.map(|state| state.stream_ends.clone()).unwrap_or_default();
            stream_ends
                .retain(|shard, _| header.shards.contains(shard) && !image_groups.contains(shard));
            let cut = self.writer.begin_cut(header.clone(), image_groups)?;
            Ok(CutSink { cut, is_base, stream_ends })
        };
        let (CutSink { cut, stream_ends, .. }, CutDescription { checkpoint, .. }) =
            feed.capture_cut(previous.map(|state| &state.checkpoint), create_sink).await?;
        let state = ResumeState { checkpoint, stream_ends };
        let unix_time_us = self.writer.commit_cut(cut, postcard::to_stdvec(&state)?)?;
        self.state = Some(state);
        (self.report_event)(BackupEvent::Committed { unix_time_us });
        Ok(())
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
    #[test]
    fn encodings_are_pinned() {
        let mut pins = vatwork_pins::Pins::default();
        pins.add_stored::<crate::directory::Head>("head");
        pins.add_stored::<super::ResumeState>("resume state");
        pins.assert_pinned("backup_directory");
    }
}
