//! Takes a backup during the faults, and locates it in the committed history of each shard.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use futures::future::try_join_all;
use rand::Rng;
use vatwork_control::{ClusterOutline, select_late_rows};
use vatwork_kernel::{CutChecker, CutError, parse_command_write};
use vatwork_types::{
    ClientId, NodeId, ShardId, TokenId,
    backup::{
        BackupRequest::{Cut, ResumedCut},
        BackupResponse, CutId, CutStep, Row, decode_chunk,
    },
    cluster_map::{Grant, TokenRecord},
    control::ControlRequest,
    request::{Principal, Response},
    state::WriteSet,
};

use super::{Archive, TransientError, broadcast_step, send_step};
use crate::{
    cluster::{Delay, OPERATOR},
    workload::{TaskContext, Workload},
};

const RETRY_DELAY: Delay = Delay::new(Duration::from_millis(10), Duration::from_secs(1));
/// Separates the capture requests, so that frames often precede them.
const CAPTURE_DELAY: Delay = Delay::new(Duration::from_millis(1), Duration::from_millis(300));

pub async fn run_backup(context: &TaskContext) {
    let named_components: Vec<_> = context
        .access_workload(|workload| workload.component_ids.values().copied().collect())
        .await;
    for &component in &named_components {
        let request = ControlRequest::BindName { name: super::format_name(component), component };
        assert_eq!(context.send_control(request).await, Response::Done);
    }
    let uses_backup_token =
        context.access_workload(|workload| workload.scenario.uses_backup_token).await;
    let principal = if uses_backup_token { create_backup_token(context).await } else { OPERATOR };
    let context = &context.with_principal(principal);
    loop {
        let result = attempt_backup(context).await;
        if let Ok(archive) = result {
            tracing::info!("backup: completed");
            let archive = Archive { named_components, ..archive };
            return context.access_workload(|workload| workload.archive = Some(archive)).await;
        }
        tracing::info!("backup: restarted");
        context.sleep_for(RETRY_DELAY).await;
    }
}

/// Returns the principal that the gateway assigns to the token's backup requests.
async fn create_backup_token(context: &TaskContext) -> Principal {
    let token = TokenId(OPERATOR.token.0 + 1);
    let record = TokenRecord { label: "backup".into(), secret_hash: [1; 32], grant: Grant::Backup };
    let request =
        ControlRequest::PutToken { token, record, client: Default::default(), lifetime_ms: None };
    assert_eq!(context.send_control(request).await, Response::Done);
    tracing::info!("backup: uses a backup token");
    Principal { token, client: ClientId(token.0), is_operator: true }
}

async fn attempt_backup(context: &TaskContext) -> Result<Archive, TransientError> {
    let commit_log = context.access_workload(|workload| workload.cluster.commit_log.clone()).await;
    let min_counts = commit_log.lock().count_write_sets();
    let initial_terms = commit_log.lock().list_terms_and_memberships();
    let (outline, mut control_chunks) = read_outline(context).await?;
    let mut archive =
        Archive { chunks: read_cut(context, &outline.shards).await?, ..Archive::default() };
    for chunk in archive.chunks.remove(&ShardId::CONTROL).unwrap_or_default() {
        control_chunks.push(select_late_rows(&decode_rows(&chunk)).into_bytes());
    }
    let commit_log = commit_log.lock();
    if let Err(error) = check_channels(&archive) {
        assert!(
            commit_log.list_terms_and_memberships() != initial_terms,
            "a cut is inconsistent although no leader changed: {error}"
        );
        tracing::info!("backup: inconsistent cut");
        return Err(TransientError);
    }
    for (&shard, chunks) in &archive.chunks {
        let rows: Vec<_> = chunks.iter().flat_map(|chunk| decode_rows(chunk)).collect();
        let min_count = min_counts.get(&shard).copied().unwrap_or(0);
        let Some(prefix) = commit_log.find_prefix(shard, min_count, &rows) else {
            panic!(
                "the backup of shard={shard} is no committed state from write set {min_count} on"
            );
        };
        archive.cut.write_set_counts.insert(shard, prefix.len());
        for write_set in prefix {
            let commands = &mut archive.cut.admitted_commands;
            WriteSet::visit_writes(write_set, |write| {
                commands.extend(parse_command_write(shard, write))
            })
            .expect("a committed write set is well-formed");
        }
    }
    archive.chunks.insert(ShardId::CONTROL, control_chunks);
    Ok(archive)
}

pub(super) fn decode_rows(chunk: &[u8]) -> Vec<Row<'_>> {
    decode_chunk(chunk).expect("a leader's chunk is well-formed")
}

fn check_channels(archive: &Archive) -> Result<(), CutError> {
    let mut checker = CutChecker::new(archive.chunks.keys().copied());
    for (&shard, chunks) in &archive.chunks {
        chunks.iter().try_for_each(|chunk| checker.add_rows(shard, &decode_rows(chunk)))?;
    }
    checker.check_channels()
}

pub(super) async fn read_outline(
    context: &TaskContext,
) -> Result<(ClusterOutline, Vec<Bytes>), TransientError> {
    let mut outline = ClusterOutline::default();
    let mut chunks = Vec::new();
    for chunk in read_cut(context, &BTreeSet::new()).await?.into_values().flatten() {
        if !outline.is_complete {
            chunks.push(outline.select_early_rows(&decode_rows(&chunk)).into_bytes());
        }
    }
    Ok((outline, chunks))
}

/// Captures `shards` and then the control group, and returns the chunks of each.
async fn read_cut(
    context: &TaskContext,
    shards: &BTreeSet<ShardId>,
) -> Result<BTreeMap<ShardId, Vec<Bytes>>, TransientError> {
    let id = CutId(context.access_workload(|workload| workload.cluster.random.random()).await);
    let groups = shards | &BTreeSet::from([ShardId::CONTROL]);
    let read = async {
        broadcast_step(context, &groups, Cut(id, CutStep::Prepare)).await?;
        let mut holders = capture_groups(context, id, shards).await?;
        holders.extend(capture_groups(context, id, &[ShardId::CONTROL].into()).await?);
        try_join_all(
            holders.iter().map(|(shard, holder)| read_chunks(context, id, *shard, *holder)),
        )
        .await
    };
    let chunks = read.await;
    _ = broadcast_step(context, &groups, Cut(id, CutStep::Release)).await;
    Ok(groups.into_iter().zip(chunks?).collect())
}

/// Returns the node that keeps each capture.
async fn capture_groups(
    context: &TaskContext,
    id: CutId,
    shards: &BTreeSet<ShardId>,
) -> Result<BTreeMap<ShardId, NodeId>, TransientError> {
    let captures = shards.iter().map(async |shard| {
        context.sleep_for(CAPTURE_DELAY).await;
        context.access_workload(add_traffic).await;
        send_step(context, *shard, Cut(id, CutStep::Capture)).await
    });
    try_join_all(captures).await?;
    let responses = broadcast_step(context, shards, Cut(id, CutStep::Resume)).await?;
    let holders = responses.into_iter().map(|response| match response {
        Response::Backup(BackupResponse::Holder(node)) => node,
        response => panic!("Resume got response={response:?}"),
    });
    Ok(shards.iter().copied().zip(holders).collect())
}

/// Makes it likely that the cut holds work in progress.
fn add_traffic(workload: &mut Workload) {
    (0..2).for_each(|_| _ = workload.submit_random_operation());
}

async fn read_chunks(
    context: &TaskContext,
    id: CutId,
    shard: ShardId,
    holder: NodeId,
) -> Result<Vec<Bytes>, TransientError> {
    let mut chunks = Vec::new();
    loop {
        let step = CutStep::Read { chunk_index: chunks.len() as u64 };
        match send_step(context, shard, ResumedCut(holder, id, step)).await? {
            Response::Backup(BackupResponse::Chunk(chunk)) => chunks.push(chunk),
            Response::Done => return Ok(chunks),
            response => panic!("{step:?} got response={response:?}"),
        }
    }
}
