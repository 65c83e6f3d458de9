//! Captures a consistent cut of a running cluster and streams its rows.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    num::NonZeroU32,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{
    Stream, TryStreamExt,
    future::{join_all, try_join_all},
    stream::{select_all, try_unfold},
};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};
use vatwork_client::{Error, generate_key};
use vatwork_control::{CONTROL_FORMAT, ClusterOutline, select_late_rows};
use vatwork_kernel::{CutChecker, CutError};
use vatwork_types::{
    NodeId, ShardId,
    backup::{BackupRequest, BackupResponse, CutId, CutStep, decode_chunk},
    control::ControlRequest,
    format::FormatVersion,
    request::RequestError,
};

use crate::{Cluster, Progress, archive::Header, cluster::check_cluster_version};

const MAX_ATTEMPT_COUNT: u32 = 10;
/// Until then, an attempt that a stopped node ends does not count: a rolling restart ends one for
/// each node.
const RESTART_TOLERANCE_DURATION: Duration = Duration::from_secs(3600);
/// Multiplied by the number of attempts so far, because changes of leader come in bursts.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A cut that is not released by then expires instead.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds memory on a large cluster.
const MAX_CONCURRENT_READ_COUNT: usize = 16;
/// A chunk that holds a large module must not let its node's other captures expire.
const MAX_READ_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, thiserror::Error)]
#[error("a name changed, or a shard or a rollout was added, during the capture")]
struct OutlineChanged;

#[derive(Debug, thiserror::Error)]
#[error("the node that held the capture of shard={0} has stopped, or the cut has expired")]
struct CaptureLost(ShardId);

/// Groups, each with the index of its next chunk.
type ReadQueue = VecDeque<(ShardId, u64)>;

/// Receives the chunks of each kernel shard in key order.
pub trait ChunkSink {
    fn add_chunk(&mut self, shard: ShardId, chunk: Bytes) -> Result<()>;
}

/// Returns a sink that has received a cut of all groups, which is consistent except for
/// `stale_shards`. Each attempt uses a new sink.
pub async fn capture_cluster<S: ChunkSink>(
    cluster: Cluster<'_>,
    action: &str,
    stale_shards: &BTreeSet<ShardId>,
    create_sink: impl Fn(Header) -> Result<S>,
) -> Result<S> {
    let record = ControlRequest::RecordAction { key: generate_key(), action: action.to_owned() };
    cluster.apply_timeout(ShardId::CONTROL, cluster.operator.send_control(record)).await?;
    let (mut attempt_count, mut tolerance_deadline) = (1, None);
    loop {
        match attempt_capture(cluster, stale_shards, &create_sink).await {
            Err(error)
                if error.is::<CaptureLost>()
                    && Instant::now()
                        <= *tolerance_deadline
                            .get_or_insert(Instant::now() + RESTART_TOLERANCE_DURATION) =>
            {
                (cluster.report_progress)(Progress::Restarted(&error));
                tokio::time::sleep(RETRY_DELAY).await;
            }
            Err(error) if is_transient(&error) && attempt_count == MAX_ATTEMPT_COUNT => {
                return Err(error).context(format!("no cut lasted in {attempt_count} attempts"));
            }
            Err(error) if is_transient(&error) => {
                (cluster.report_progress)(Progress::Restarted(&error));
                tokio::time::sleep(RETRY_DELAY * attempt_count).await;
                attempt_count += 1;
            }
            result => return result,
        }
    }
}

/// Returns the kernel shards. Unlike a node's copy of the cluster map, this is never out of date.
pub async fn list_shards(cluster: Cluster<'_>) -> Result<BTreeSet<ShardId>> {
    Ok(run_with_cut(cluster, BTreeSet::new(), false, Cut::read_outline).await?.0.shards)
}

/// Whether a change of leader, a failed node or an operator's concurrent command caused `error`.
fn is_transient(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Refused(RequestError::NotFound { .. })))
        || error.is::<OutlineChanged>()
        || matches!(
            error.downcast_ref(),
            Some(CutError::InvalidChannel { .. } | CutError::InconsistentChannel { .. })
        )
}

async fn attempt_capture<S: ChunkSink>(
    cluster: Cluster<'_>,
    stale_shards: &BTreeSet<ShardId>,
    create_sink: impl Fn(Header) -> Result<S>,
) -> Result<S> {
    let unix_time_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let (outline, early_chunks) =
        run_with_cut(cluster, BTreeSet::new(), false, Cut::read_outline).await?;
    if let Some(reason) = outline.restore.and_then(|progress| progress.describe_wait()) {
        bail!(reason);
    }
    let (shards, generations) = (outline.shards.clone(), outline.generations.clone());
    let mut sink = create_sink(Header { unix_time_us, shards: shards.clone(), generations })?;
    early_chunks.into_iter().try_for_each(|chunk| sink.add_chunk(ShardId::CONTROL, chunk))?;
    let mut checker = CutChecker::new(shards.clone());
    let read_groups =
        async |cut: &Cut<'_>| cut.read_groups(&outline, &mut sink, &mut checker).await;
    run_with_cut(cluster, shards, stale_shards.is_empty(), read_groups).await?;
    stale_shards.iter().for_each(|shard| checker.exclude_shard(*shard));
    // A leader that was deposed without knowing it has a successor whose frames name no cut.
    checker.check_channels()?;
    Ok(sink)
}

/// Captures `shards` and then the control group, runs `read`, and releases the captures.
async fn run_with_cut<'a, T>(
    cluster: Cluster<'a>,
    shards: BTreeSet<ShardId>,
    must_be_serving: bool,
    read: impl AsyncFnOnce(&Cut<'a>) -> Result<T>,
) -> Result<T> {
    let mut cut = Cut { cluster, id: CutId(rand::random()), shards, holders: BTreeMap::new() };
    let result = match cut.capture_groups(must_be_serving).await {
        Ok(()) => read(&cut).await,
        Err(error) => Err(error),
    };
    let releases = join_all(cut.iter_groups().map(|shard| cut.run_step(shard, CutStep::Release)));
    let _ = tokio::time::timeout(RELEASE_TIMEOUT, releases).await;
    result
}

struct Cut<'a> {
    cluster: Cluster<'a>,
    id: CutId,
    shards: BTreeSet<ShardId>,
    /// The node that keeps the capture of each resumed group, even if it loses the leadership.
    holders: BTreeMap<ShardId, NodeId>,
}

impl Cut<'_> {
    fn iter_groups(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().copied().chain([ShardId::CONTROL])
    }

    async fn run_step(&self, shard: ShardId, step: CutStep) -> Result<Option<Bytes>> {
        let request = match self.holders.get(&shard) {
            Some(&holder) => BackupRequest::ResumedCut(holder, self.id, step),
            None => BackupRequest::Cut(self.id, step),
        };
        match self.cluster.send_request(shard, request).await? {
            None => Ok(None),
            Some(BackupResponse::Chunk(chunk)) => Ok(Some(chunk)),
            Some(response) => Err(Error::from_unexpected_response(response).into()),
        }
    }

    async fn read_chunk(&self, shard: ShardId, chunk_index: u64) -> Result<Option<Bytes>> {
        let result = self.run_step(shard, CutStep::Read { chunk_index }).await;
        // A holder that has found damaged rows still has the cut.
        if result.as_ref().is_err_and(is_transient)
            && self.run_step(shard, CutStep::CheckServing).await.as_ref().is_err_and(is_transient)
        {
            return result.context(CaptureLost(shard));
        }
        result
    }

    async fn capture_groups(&mut self, must_be_serving: bool) -> Result<()> {
        try_join_all(self.iter_groups().map(|shard| self.run_step(shard, CutStep::Prepare)))
            .await?;
        let checked_shards = self.shards.iter().filter(|_| must_be_serving);
        try_join_all(checked_shards.map(|&shard| self.run_step(shard, CutStep::CheckServing)))
            .await?;
        for groups in [self.shards.clone(), [ShardId::CONTROL].into()] {
            try_join_all(groups.iter().map(|&shard| self.run_step(shard, CutStep::Capture)))
                .await?;
            let holders =
                try_join_all(groups.iter().map(|&shard| self.resume_group(shard))).await?;
            self.holders.extend(groups.into_iter().zip(holders));
        }
        Ok(())
    }

    async fn resume_group(&self, shard: ShardId) -> Result<NodeId> {
        match self.cluster.send_request(shard, BackupRequest::Cut(self.id, CutStep::Resume)).await?
        {
            Some(BackupResponse::Holder(node)) => Ok(node),
            response => Err(Error::from_unexpected_response(response).into()),
        }
    }

    async fn read_outline(&self) -> Result<(ClusterOutline, Vec<Bytes>)> {
        let (mut outline, mut chunks) = (ClusterOutline::default(), Vec::new());
        // No row can be interpreted before that of the version, which is among the last.
        let (mut undecoded_chunks, mut has_version) = (Vec::new(), false);
        while !outline.is_complete {
            let chunk_index = (chunks.len() + undecoded_chunks.len()) as u64;
            let Some(chunk) = self.read_chunk(ShardId::CONTROL, chunk_index).await? else { break };
            let mut rows = decode_chunk(&chunk)?.into_iter();
            if let Some((_, &[version])) = rows.find(|(key, _)| *key == CONTROL_FORMAT.version_key)
            {
                check_cluster_version(FormatVersion(version))?;
                has_version = true;
            }
            undecoded_chunks.push(chunk.clone());
            for chunk in undecoded_chunks.extract_if(.., |_| has_version) {
                chunks.push(outline.select_early_rows(&decode_chunk(&chunk)?).into_bytes());
            }
        }
        Ok((outline, chunks))
    }

    /// Fails unless the control group still has `outline`.
    async fn read_groups(
        &self,
        outline: &ClusterOutline,
        sink: &mut impl ChunkSink,
        checker: &mut CutChecker,
    ) -> Result<()> {
        let mut late_outline = ClusterOutline::default();
        let permits = Semaphore::new(MAX_CONCURRENT_READ_COUNT);
        let queues = self.group_by_holder().into_values();
        let mut chunks =
            select_all(queues.map(|queue| Box::pin(self.stream_chunks(queue, &permits))));
        while let Some((shard, mut chunk)) = chunks.try_next().await? {
            (self.cluster.report_progress)(Progress::Transferred(chunk.len()));
            let rows = decode_chunk(&chunk)?;
            match shard {
                ShardId::CONTROL => {
                    if !late_outline.is_complete {
                        late_outline.select_early_rows(&rows);
                        if late_outline.is_complete && !late_outline.has_same_rows(outline) {
                            break;
                        }
                    }
                    chunk = select_late_rows(&rows).into_bytes();
                }
                _ => checker.add_rows(shard, &rows)?,
            }
            sink.add_chunk(shard, chunk)?;
        }
        ensure!(late_outline.has_same_rows(outline), OutlineChanged);
        Ok(())
    }

    fn group_by_holder(&self) -> BTreeMap<NodeId, ReadQueue> {
        let mut queues = BTreeMap::<_, ReadQueue>::new();
        for (&shard, &holder) in &self.holders {
            queues.entry(holder).or_default().push_back((shard, 0));
        }
        queues
    }

    /// Reads one node's groups at the cluster's read rate, one chunk at a time. It takes them
    /// round-robin, so that no capture is idle for long enough to expire.
    fn stream_chunks(
        &self,
        queue: ReadQueue,
        permits: &Semaphore,
    ) -> impl Stream<Item = Result<(ShardId, Bytes)>> {
        try_unfold((queue, Instant::now()), move |(mut queue, due_time)| async move {
            sleep_until(due_time).await;
            let _permit = permits.acquire().await?;
            while let Some((shard, chunk_index)) = queue.pop_front() {
                if let Some(chunk) = self.read_chunk(shard, chunk_index).await? {
                    queue.push_back((shard, chunk_index + 1));
                    let interval = get_read_interval(chunk.len(), self.cluster.read_mib_per_s);
                    let next_due_time = Instant::now().max(due_time + interval);
                    return Ok(Some(((shard, chunk), (queue, next_due_time))));
                }
            }
            Ok(None)
        })
    }
}

fn get_read_interval(chunk_bytes: usize, mib_per_s: NonZeroU32) -> Duration {
    let duration = Duration::from_secs(chunk_bytes as u64) / (1 << 20) / mib_per_s.get();
    duration.min(MAX_READ_INTERVAL)
}
