//! Restores an archive during the faults of a new cluster, with a client that crashes at random.

use std::{collections::BTreeSet, pin::pin, time::Duration};

use futures::future::{Either, select, try_join_all};
use rand::Rng;
use vatwork_kernel::expire_sessions;
use vatwork_types::{
    SessionId, ShardId,
    backup::{ArchiveId, BackupRequest, BackupResponse, RestoreStep, format_shard_key_prefix},
    control::{ControlRequest, ControlResponse},
    format::FormatVersion,
    request::{RequestError, Response},
    session::SessionOperation,
};

use super::{
    Archive, TransientError, broadcast_step, capture::decode_rows, cuts::read_outline, format_name,
    send_step,
};
use crate::{
    cluster::Delay,
    workload::{TaskContext, Workload, create_session_request},
};

const ARCHIVE_ID: ArchiveId = [1; 32];
const CRASH_DELAY: Delay = Delay::new(Duration::from_millis(50), Duration::from_secs(2));

/// `old_sessions` are those of the original cluster.
pub async fn run_restore(context: &TaskContext, archive: Archive, old_sessions: Vec<SessionId>) {
    // After a crash just before the last step, the repetition meets shards that already serve.
    while attempt_restore(context, &archive).await.is_err() || context.sample_bool(0.2).await {
        tracing::info!("restore: interrupted");
        context.sleep_for(CRASH_DELAY).await;
    }
    let response = send_step(context, ShardId::CONTROL, create_request(RestoreStep::Finish)).await;
    assert_eq!(response.ok(), Some(Response::Done));
    tracing::info!("restore: completed");
    context.access_workload(Workload::start_sessions).await;
    for session in old_sessions {
        let request = create_session_request(session, SessionOperation::KeepAlive);
        let response = context.send_request(request).await;
        let is_refused = matches!(
            response,
            Response::Refused(RequestError::UnknownSession { .. } | RequestError::NotFound { .. })
        );
        assert!(is_refused, "session={session} of the original cluster got response={response:?}");
    }
    for component in archive.named_components {
        let response =
            context.send_control(ControlRequest::ResolveName { name: format_name(component) });
        assert_eq!(response.await, ControlResponse::Component(component).into(), "a name was lost");
    }
}

async fn attempt_restore(context: &TaskContext, archive: &Archive) -> Result<(), TransientError> {
    let attempt = pin!(restore_shards(context, archive));
    if context.sample_bool(0.5).await {
        return attempt.await;
    }
    match select(attempt, pin!(context.sleep_for(CRASH_DELAY))).await {
        Either::Left((result, _)) => result,
        Either::Right(_) => Err(TransientError),
    }
}

fn create_request(step: RestoreStep) -> BackupRequest {
    BackupRequest::Restore(ARCHIVE_ID, step)
}

/// Performs every step but the control group's `Finish`.
async fn restore_shards(context: &TaskContext, archive: &Archive) -> Result<(), TransientError> {
    let generation = context
        .access_workload(|workload| workload.cluster.random.random_range(1..=u32::MAX))
        .await;
    let version = FormatVersion::CURRENT;
    let request = BackupRequest::BeginRestore { archive: ARCHIVE_ID, generation, version };
    let response = send_step(context, ShardId::CONTROL, request).await?;
    let Response::Backup(BackupResponse::Generation(generation)) = response else {
        panic!("Begin got response={response:?}");
    };
    let shards = create_shards(context, archive, generation).await?;
    let missing_shard = archive.cut.write_set_counts.keys().find(|shard| !shards.contains(shard));
    assert_eq!(missing_shard, None, "the restore cannot create a shard of its archive");
    for actual in
        broadcast_step(context, &shards, create_request(RestoreStep::Begin { generation })).await?
    {
        assert_eq!(actual, response, "a repeated restore changed its generation");
    }
    try_join_all(archive.chunks.keys().map(|shard| load_chunks(context, archive, *shard))).await?;
    broadcast_step(context, &shards, create_request(RestoreStep::Finish)).await.map(drop)
}

/// Adds the shards of `archive` that follow the cluster's last, and returns all shards.
async fn create_shards(
    context: &TaskContext,
    archive: &Archive,
    generation: u32,
) -> Result<BTreeSet<ShardId>, TransientError> {
    let mut shards = read_outline(context).await?.shards;
    while let Some(next_shard) = archive.chunks.keys().find(|&shard| Some(shard) > shards.last()) {
        let step = RestoreStep::SkipShardIds { last_shard: ShardId(next_shard.0 - 1) };
        send_step(context, ShardId::CONTROL, create_request(step)).await?;
        let id = context.access_workload(Workload::allocate_id).await;
        let key = format!("{}{id}", format_shard_key_prefix(generation));
        let response =
            context.send_control(ControlRequest::AddShard { key, is_dedicated: false }).await;
        let Response::Control(response) = response else { panic!("AddShard got {response:?}") };
        let ControlResponse::Shard(shard) = *response else { panic!("AddShard got {response:?}") };
        tracing::info!(%shard, "restore: added a shard");
        shards.insert(shard);
    }
    Ok(shards)
}

async fn load_chunks(
    context: &TaskContext,
    archive: &Archive,
    shard: ShardId,
) -> Result<(), TransientError> {
    for (chunk_index, chunk) in (0..).zip(&archive.chunks[&shard]) {
        let chunk = match shard {
            ShardId::CONTROL => chunk.clone(),
            _ => expire_sessions(&decode_rows(chunk), &Default::default()).into_bytes(),
        };
        send_step(context, shard, create_request(RestoreStep::Load { chunk_index, chunk })).await?;
    }
    Ok(())
}
