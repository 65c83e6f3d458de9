//! Streams the images of a cut, at a limited rate from each node.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    num::NonZeroU32,
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{
    Stream,
    stream::{select_all, try_unfold},
};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};
use vatwork_client::Error;
use vatwork_types::{
    NodeId, ShardId,
    backup::{BackupResponse, CutStep},
};

use crate::cut::{Cut, is_transient};

/// Bounds memory on a large cluster.
const MAX_CONCURRENT_READ_COUNT: usize = 16;
/// A chunk that holds a large module must not let its node's other images expire.
const MAX_READ_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, thiserror::Error)]
#[error("the node that held the capture of shard={0} has stopped, or the cut has expired")]
pub(crate) struct CaptureLost(ShardId);

/// Groups, each with the index of its next chunk.
type ReadQueue = VecDeque<(ShardId, u64)>;

pub(crate) struct ImageReader<'a> {
    cut: &'a Cut<'a>,
    permits: Semaphore,
}

impl<'a> ImageReader<'a> {
    pub fn new(cut: &'a Cut<'a>) -> Self {
        Self { cut, permits: Semaphore::new(MAX_CONCURRENT_READ_COUNT) }
    }

    /// The chunks of each of `groups` are in key order.
    pub fn stream_chunks(
        &self,
        groups: &BTreeSet<ShardId>,
    ) -> impl Stream<Item = Result<(ShardId, Bytes)>> + Unpin {
        let mut queues = BTreeMap::<NodeId, ReadQueue>::new();
        for &shard in groups {
            queues.entry(self.cut.captures[&shard].holder).or_default().push_back((shard, 0));
        }
        select_all(queues.into_values().map(|queue| Box::pin(self.stream_node_chunks(queue))))
    }

    /// Reads one node's groups at the cluster's read rate, one chunk at a time. It takes them
    /// round-robin, so that no image is idle for long enough to expire.
    fn stream_node_chunks(&self, queue: ReadQueue) -> impl Stream<Item = Result<(ShardId, Bytes)>> {
        try_unfold((queue, Instant::now()), move |(mut queue, due_time)| async move {
            sleep_until(due_time).await;
            let _permit = self.permits.acquire().await?;
            while let Some((shard, chunk_index)) = queue.pop_front() {
                if let Some(chunk) = self.read_chunk(shard, chunk_index).await? {
                    queue.push_back((shard, chunk_index + 1));
                    let interval = get_read_interval(chunk.len(), self.cut.cluster.read_mib_per_s);
                    let next_due_time = Instant::now().max(due_time + interval);
                    return Ok(Some(((shard, chunk), (queue, next_due_time))));
                }
            }
            Ok(None)
        })
    }

    async fn read_chunk(&self, shard: ShardId, chunk_index: u64) -> Result<Option<Bytes>> {
        let result = self.cut.run_step(shard, CutStep::Read { chunk_index }).await;
        // A holder that has found damaged rows still has the cut.
        if result.as_ref().is_err_and(is_transient)
            && self.cut.run_step(shard, CutStep::CheckImage).await.as_ref().is_err_and(is_transient)
        {
            return result.map(|_| None).context(CaptureLost(shard));
        }
        match result? {
            None => Ok(None),
            Some(BackupResponse::Chunk(chunk)) => Ok(Some(chunk)),
            Some(response) => Err(Error::from_unexpected_response(response).into()),
        }
    }
}

fn get_read_interval(chunk_bytes: usize, mib_per_s: NonZeroU32) -> Duration {
    let duration = Duration::from_secs(chunk_bytes as u64) / (1 << 20) / mib_per_s.get();
    duration.min(MAX_READ_INTERVAL)
}
