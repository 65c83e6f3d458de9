//! Loads an archive into a new cluster, through each group's log.
//!
//! Every step is idempotent, so running an interrupted restore again completes it. No shard serves
//! before all rows of all groups are committed.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{TryStreamExt, future::try_join_all, stream::FuturesUnordered};
use serde::Serialize;
use vatwork_client::Error;
use vatwork_control::ArchivedTokens;
use vatwork_types::{
    ShardId,
    backup::{
        ArchiveId, BackupRequest, BackupResponse, RestoreStep, decode_chunk,
        format_shard_key_prefix,
    },
    format::FormatVersion,
};

use crate::{
    ArchiveSummary, Cluster, Progress, archive::ArchiveReader, batches::BatchReader,
    capture::list_shards, directory::export_newest_control_group, files::verify_archive,
};

/// Most chunks in transit, each of another shard.
const TRANSFER_CONCURRENCY: usize = 8;
/// Keeps a request small even if each token has the largest grant.
const MAX_TOKENS_PER_REQUEST: usize = 16;

#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    /// Selects an earlier cut of a continuous backup.
    pub limit_time_us: Option<u64>,
    /// The archive's tokens become valid beside the target's own, unless a later cut revokes them.
    pub keeps_tokens: bool,
}

#[derive(Debug, Serialize)]
pub struct RestoreSummary {
    /// The high half of the epoch of every name that the restored cluster issues.
    pub generation: u32,
    pub kept_token_count: usize,
    /// No kept token was revoked before this time.
    pub revocation_unix_time_us: u64,
    #[serde(flatten)]
    pub archive: ArchiveSummary,
}

/// Changes nothing unless the archive is intact and the cluster has never had a component.
pub async fn restore_backup(
    cluster: Cluster<'_>,
    path: &Path,
    options: RestoreOptions,
) -> Result<RestoreSummary> {
    let mut tokens = ArchivedTokens::default();
    let (archive, file) = verify_archive(path, options.limit_time_us, |shard, chunk| {
        if shard == ShardId::CONTROL {
            tokens.add_rows(&decode_chunk(&chunk)?);
        }
        Ok(())
    })?;
    let mut kept_tokens =
        if options.keeps_tokens { tokens.list_valid_tokens() } else { Vec::new() };
    ensure!(
        !options.keeps_tokens || !kept_tokens.is_empty(),
        "the backup at path={path:?} holds no tokens, because a release before 0.4 wrote it; \
         restore it without --keep-tokens, and create new tokens with the old labels and grants"
    );
    let (mut revocation_unix_time_us, mut map_version) =
        (archive.unix_time_us, tokens.get_map_version());
    if options.keeps_tokens && options.limit_time_us.is_some() {
        let (unix_time_us, newest_tokens) = read_newest_tokens(path)
            .with_context(|| format!("cannot read the revocations in directory={path:?}"))?;
        if unix_time_us > archive.unix_time_us {
            let valid_tokens = newest_tokens.list_valid_tokens();
            let valid_ids = BTreeSet::from_iter(valid_tokens.iter().map(|token| token.id));
            kept_tokens.retain(|token| valid_ids.contains(&token.id));
            (revocation_unix_time_us, map_version) =
                (unix_time_us, newest_tokens.get_map_version());
        }
    }
    let map = cluster.apply_timeout(ShardId::CONTROL, cluster.operator.get_cluster_map()).await?;
    tokens.check_target(&map)?;
    let (mut reader, header) = ArchiveReader::open(file)?;
    let restore = Restore { cluster, archive: archive.id };
    let begin = BackupRequest::BeginRestore {
        archive: archive.id,
        generation: choose_generation(&header.generations),
        version: FormatVersion::CURRENT,
    };
    let generation = match cluster.send_request(ShardId::CONTROL, begin.clone()).await {
        Ok(Some(BackupResponse::Generation(generation))) => generation,
        Ok(response) => return Err(Error::from_unexpected_response(response).into()),
        Err(error) => return Err(error),
    };
    if path.is_dir() {
        (cluster.report_progress)(Progress::Selected { unix_time_us: archive.unix_time_us });
    }
    // The original cluster may have created a shard after the backup, so a shard that the archive
    // lacks needs the new generation too.
    let shards = create_shards(&restore, generation, &header.shards).await?;
    // If another run has finished the restore meanwhile, `shards` can have one that is in use.
    cluster.send_request(ShardId::CONTROL, begin).await?;
    restore.broadcast_step(&shards, RestoreStep::Begin { generation }).await?;
    restore
        .load_chunks(BatchReader::new(&mut reader, header.shards.len(), tokens.get_clients()))
        .await?;
    if reader.get_checksum() != archive.id {
        bail!("file={path:?} changed during the restore; restore into a new cluster");
    }
    // No application may reach a shard before it has its idempotency keys.
    for batch in kept_tokens.chunks(MAX_TOKENS_PER_REQUEST) {
        let step = RestoreStep::KeepTokens { tokens: batch.to_vec(), map_version };
        restore.run_step(ShardId::CONTROL, step).await?;
    }
    // A shard places spawns as soon as it resumes, so it must know which shards are dedicated.
    let map = cluster.operator.get_committed_cluster_map();
    let check =
        BackupRequest::CheckMapVersion(cluster.apply_timeout(ShardId::CONTROL, map).await?.version);
    let resume_shard = async |&shard: &ShardId| {
        cluster.send_request(shard, check.clone()).await?;
        restore.run_step(shard, RestoreStep::Finish).await
    };
    try_join_all(shards.iter().map(resume_shard)).await?;
    restore.run_step(ShardId::CONTROL, RestoreStep::Finish).await?;
    Ok(RestoreSummary {
        generation,
        kept_token_count: kept_tokens.len(),
        revocation_unix_time_us,
        archive,
    })
}

/// Returns the time and the tokens of the newest intact cut of the directory at `path`.
fn read_newest_tokens(path: &Path) -> Result<(u64, ArchivedTokens)> {
    let (mut reader, header) = ArchiveReader::open(export_newest_control_group(path)?)?;
    let mut tokens = ArchivedTokens::default();
    while let Some((_, chunk)) = reader.read_chunk()? {
        tokens.add_rows(&decode_chunk(&chunk)?);
    }
    Ok((header.unix_time_us, tokens))
}

/// Two restores of one archive know nothing of each other, so only chance can separate them.
fn choose_generation(earlier_generations: &BTreeSet<u32>) -> u32 {
    loop {
        let generation = rand::random_range(1..=u32::MAX);
        if !earlier_generations.contains(&generation) {
            return generation;
        }
    }
}

/// Adds each run of consecutive IDs of `required_shards` that the cluster lacks. Returns all shards.
async fn create_shards(
    restore: &Restore<'_>,
    generation: u32,
    required_shards: &BTreeSet<ShardId>,
) -> Result<BTreeSet<ShardId>> {
    let cluster = restore.cluster;
    let mut shards = list_shards(cluster).await?;
    let later_shards = required_shards.iter().filter(|&shard| Some(shard) > shards.last());
    let later_ids = Vec::from_iter(later_shards.map(|shard| shard.0));
    for ids in later_ids.chunk_by(|id, next_id| id + 1 == *next_id) {
        let step = RestoreStep::SkipShardIds { last_shard: ShardId(ids[0] - 1) };
        restore.run_step(ShardId::CONTROL, step).await?;
        let additions = ids.iter().map(|id| async move {
            // Concurrent runs use the same keys, so together they add only `ids.len()` shards.
            let key = format!("{}{id}", format_shard_key_prefix(generation));
            cluster
                .apply_timeout(ShardId::CONTROL, cluster.operator.create_shard(&key, false))
                .await
        });
        shards.extend(try_join_all(additions).await?);
    }
    if let Some(shard) = required_shards.difference(&shards).next() {
        bail!("shard={shard} could not form because a node was down; restore into a new cluster");
    }
    Ok(shards)
}

pub(crate) struct Restore<'a> {
    pub cluster: Cluster<'a>,
    pub archive: ArchiveId,
}

impl Restore<'_> {
    pub async fn run_step(
        &self,
        shard: ShardId,
        step: RestoreStep,
    ) -> Result<Option<BackupResponse>> {
        self.cluster.send_request(shard, BackupRequest::Restore(self.archive, step)).await
    }

    pub async fn broadcast_step(
        &self,
        shards: &BTreeSet<ShardId>,
        step: RestoreStep,
    ) -> Result<()> {
        try_join_all(shards.iter().map(|&shard| self.run_step(shard, step.clone()))).await.map(drop)
    }

    /// Keeps at most one chunk of each group in transit, so that they arrive in order.
    async fn load_chunks(&self, mut reader: BatchReader<'_, File>) -> Result<()> {
        let (mut chunk_counts, mut busy_shards) = (BTreeMap::new(), BTreeSet::new());
        let mut loads = FuturesUnordered::new();
        while let Some((shard, chunk)) = reader.read_batch()? {
            while (busy_shards.contains(&shard) || loads.len() == TRANSFER_CONCURRENCY)
                && let Some(idle_shard) = loads.try_next().await?
            {
                busy_shards.remove(&idle_shard);
            }
            busy_shards.insert(shard);
            (self.cluster.report_progress)(Progress::Transferred(chunk.len()));
            let chunk_count = chunk_counts.entry(shard).or_insert(0);
            let step = RestoreStep::Load { chunk_index: *chunk_count, chunk };
            *chunk_count += 1;
            loads.push(async move { self.run_step(shard, step).await.map(|_| shard) });
        }
        while loads.try_next().await?.is_some() {}
        Ok(())
    }
}
