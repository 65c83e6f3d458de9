//! Captures a consistent cut of a running cluster and streams its rows.

use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use vatwork_client::{Error, generate_key};
use vatwork_control::{ClusterOutline, select_late_rows};
use vatwork_kernel::{CutChecker, CutError};
use vatwork_types::{
    ShardId,
    backup::{BackupRequest, BackupResponse, CutId, CutStep, decode_chunk},
    control::ControlRequest,
    request::RequestError,
};

use crate::{Cluster, Progress, archive::Header, cluster::TRANSFER_CONCURRENCY};

const MAX_ATTEMPT_COUNT: u32 = 5;
/// Multiplied by the number of attempts so far, because changes of leader come in bursts.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A cut that is not released by then expires instead.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// Receives the chunks of each kernel shard in key order.
pub trait ChunkSink {
    fn add_chunk(&mut self, shard: ShardId, chunk: Bytes) -> Result<()>;
}

/// Returns a sink that has received a whole, consistent cut. Each attempt uses a new sink.
pub async fn capture_cluster<S: ChunkSink>(
    cluster: Cluster<'_>,
    action: &str,
    create_sink: impl Fn(Header) -> Result<S>,
) -> Result<S> {
    let record = ControlRequest::RecordAction { key: generate_key(), action: action.to_owned() };
    cluster.apply_timeout(ShardId::CONTROL, cluster.operator.send_control(record)).await?;
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        match attempt_capture(cluster, &create_sink).await {
            Err(error) if is_transient(&error) && attempt_count == MAX_ATTEMPT_COUNT => {
                return Err(error).context(format!("no cut lasted in {attempt_count} attempts"));
            }
            Err(error) if is_transient(&error) => {
                (cluster.report_progress)(Progress::Restarted(&error));
                tokio::time::sleep(RETRY_DELAY * attempt_count).await;
            }
            result => return result,
        }
    }
}

/// Returns the kernel shards. Unlike a node's copy of the cluster map, this is never out of date.
pub async fn list_shards(cluster: Cluster<'_>) -> Result<BTreeSet<ShardId>> {
    Ok(run_with_cut(cluster, BTreeSet::new(), Cut::read_outline).await?.0.shards)
}

/// Whether a change of leader or a new shard caused `error`.
fn is_transient(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Refused(RequestError::NotFound { .. })))
        || matches!(
            error.downcast_ref(),
            Some(CutError::InvalidChannel { .. } | CutError::InconsistentChannel { .. })
        )
}

async fn attempt_capture<S: ChunkSink>(
    cluster: Cluster<'_>,
    create_sink: impl Fn(Header) -> Result<S>,
) -> Result<S> {
    let unix_time_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let (outline, early_chunks) = run_with_cut(cluster, BTreeSet::new(), Cut::read_outline).await?;
    let ClusterOutline { shards, generations, .. } = outline;
    let mut sink = create_sink(Header { unix_time_us, shards: shards.clone(), generations })?;
    early_chunks.into_iter().try_for_each(|chunk| sink.add_chunk(ShardId::CONTROL, chunk))?;
    run_with_cut(cluster, shards, async |cut| cut.read_groups(&mut sink).await).await?;
    Ok(sink)
}

/// Captures `shards` and then the control group, runs `read`, and releases the captures.
async fn run_with_cut<'a, T>(
    cluster: Cluster<'a>,
    shards: BTreeSet<ShardId>,
    read: impl AsyncFnOnce(&Cut<'a>) -> Result<T>,
) -> Result<T> {
    let cut = Cut { cluster, id: CutId(rand::random()), shards };
    let result = match cut.capture_groups().await {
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
}

impl Cut<'_> {
    fn iter_groups(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().copied().chain([ShardId::CONTROL])
    }

    async fn run_step(&self, shard: ShardId, step: CutStep) -> Result<Option<Bytes>> {
        match self.cluster.send_request(shard, BackupRequest::Cut(self.id, step)).await? {
            None => Ok(None),
            Some(BackupResponse::Chunk(chunk)) => Ok(Some(chunk)),
            Some(response) => Err(Error::from_unexpected_response(response).into()),
        }
    }

    async fn capture_groups(&self) -> Result<()> {
        try_join_all(self.iter_groups().map(|shard| self.run_step(shard, CutStep::Prepare)))
            .await?;
        let captures = self.shards.iter().map(|&shard| self.run_step(shard, CutStep::Capture));
        try_join_all(captures).await?;
        self.run_step(ShardId::CONTROL, CutStep::Capture).await.map(drop)
    }

    async fn read_outline(&self) -> Result<(ClusterOutline, Vec<Bytes>)> {
        let (mut outline, mut chunks) = (ClusterOutline::default(), Vec::new());
        while !outline.is_complete {
            let step = CutStep::Read { chunk_index: chunks.len() as u64 };
            let Some(chunk) = self.run_step(ShardId::CONTROL, step).await? else { break };
            chunks.push(outline.select_early_rows(&decode_chunk(&chunk)?).into_bytes());
        }
        Ok((outline, chunks))
    }

    /// Reads the groups round-robin, so that no capture is idle for long enough to expire.
    async fn read_groups(&self, sink: &mut impl ChunkSink) -> Result<()> {
        let mut checker = CutChecker::new(self.shards.clone());
        let mut queue: VecDeque<_> = self.iter_groups().map(|shard| (shard, 0)).collect();
        let mut reads = FuturesUnordered::new();
        loop {
            while reads.len() < TRANSFER_CONCURRENCY
                && let Some((shard, chunk_index)) = queue.pop_front()
            {
                let read = self.run_step(shard, CutStep::Read { chunk_index });
                reads.push(async move { (shard, chunk_index, read.await) });
            }
            let Some((shard, chunk_index, result)) = reads.next().await else { break };
            let Some(mut chunk) = result? else { continue };
            queue.push_back((shard, chunk_index + 1));
            (self.cluster.report_progress)(Progress::Transferred(chunk.len()));
            let rows = decode_chunk(&chunk)?;
            match shard {
                ShardId::CONTROL => chunk = select_late_rows(&rows).into_bytes(),
                _ => checker.add_rows(shard, &rows)?,
            }
            sink.add_chunk(shard, chunk)?;
        }
        // A leader that was deposed without knowing it has a successor whose frames name no cut.
        Ok(checker.check_channels()?)
    }
}
