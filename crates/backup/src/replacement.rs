//! Replaces shards that cannot serve after a forced recovery by ones without components.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result};
use vatwork_kernel::{LossReport, ReplacementPlan, plan_replacements};
use vatwork_types::{ShardId, backup::RestoreStep};

use crate::{Cluster, Progress, capture::capture_cluster, recount::Recount, restore::Restore};

/// The other shards keep serving. If it is interrupted, run it again for the shards that still do
/// not serve.
pub async fn replace_shards(
    cluster: Cluster<'_>,
    lost_shards: &BTreeSet<ShardId>,
) -> Result<BTreeMap<ShardId, LossReport>> {
    let restore = Restore { cluster, archive: rand::random() };
    let run_steps = async |step: RestoreStep| -> Result<()> {
        for &shard in lost_shards {
            restore.run_step(shard, step.clone()).await.with_context(|| {
                format!("cannot replace shard={shard}; name only those whose status asks for it")
            })?;
        }
        Ok(())
    };
    run_steps(RestoreStep::CheckReplacement).await?;
    let action =
        format!("replace shards={:?}", Vec::from_iter(lost_shards.iter().map(|shard| shard.0)));
    let unix_time_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let ReplacementPlan { chunks, reports } =
        capture_cluster(cluster, &action, lost_shards, |_| Recount::new())
            .await
            .context(
                "cannot read the shards; every shard that cannot serve must be replaced together",
            )?
            .analyze_rows(|readers, scratch| {
                plan_replacements(readers, lost_shards, scratch.sorter, unix_time_us)
            })?;
    // The plan is wrong if one of the shards can serve. That one refuses before any stale replica is deleted.
    run_steps(RestoreStep::CheckReplacement).await?;
    run_steps(RestoreStep::BeginReplacement).await?;
    for (&shard, report) in &reports {
        (cluster.report_progress)(Progress::Replacing(shard, report));
    }
    for (shard, chunks) in chunks {
        for (chunk_index, chunk) in (0..).zip(chunks) {
            restore
                .run_step(shard, RestoreStep::Load { chunk_index, chunk: chunk.into_bytes() })
                .await?;
        }
    }
    restore.broadcast_step(lost_shards, RestoreStep::Finish).await?;
    Ok(reports)
}
