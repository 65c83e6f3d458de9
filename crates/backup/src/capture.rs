//! Captures a consistent cut of a running cluster and streams its rows.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use tokio::time::Instant;
use vatwork_control::select_archived_rows;
use vatwork_types::{ShardId, backup::decode_chunk};

use crate::{
    Cluster, Progress,
    archive::Header,
    clock::get_unix_time_us,
    cut::{AttemptError, Cut, CutPlan, check_restore, is_transient, list_groups, read_outline},
    images::{CaptureLost, ImageReader},
};

const MAX_ATTEMPT_COUNT: u32 = 10;
/// Until then, an attempt that a stopped node ends does not count: a rolling restart ends one for
/// each node.
const RESTART_TOLERANCE_DURATION: Duration = Duration::from_secs(3600);
/// Multiplied by the number of attempts so far, because changes of leader come in bursts.
const RETRY_DELAY: Duration = Duration::from_secs(1);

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
    cluster.record_action(action).await?;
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
    Ok(read_outline(cluster).await?.shards)
}

async fn attempt_capture<S: ChunkSink>(
    cluster: Cluster<'_>,
    stale_shards: &BTreeSet<ShardId>,
    create_sink: impl Fn(Header) -> Result<S>,
) -> Result<S> {
    let unix_time_us = get_unix_time_us();
    let outline = read_outline(cluster).await?;
    check_restore(&outline)?;
    let (shards, generations) = (&outline.shards, outline.generations.clone());
    let mut sink = create_sink(Header { unix_time_us, shards: shards.clone(), generations })?;
    let (mut cut, image_groups) = (Cut::new(cluster), &list_groups(shards));
    let read_groups = async {
        let plan = CutPlan { shards, image_groups, stale_shards, obeys_throttle: false };
        let (header, _) = cut.capture_groups(&plan).await?;
        ensure!(header.generations == outline.generations, AttemptError::OutlineChanged);
        let reader = ImageReader::new(&cut);
        let mut chunks = reader.stream_chunks(image_groups);
        while let Some((shard, mut chunk)) = chunks.try_next().await? {
            (cluster.report_progress)(Progress::Transferred(chunk.len()));
            if shard == ShardId::CONTROL {
                chunk = select_archived_rows(&decode_chunk(&chunk)?).into_bytes();
            }
            sink.add_chunk(shard, chunk)?;
        }
        Ok(())
    };
    let result = read_groups.await;
    cut.release_groups().await;
    result.map(|()| sink)
}
