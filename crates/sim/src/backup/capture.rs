//! Takes a backup during the faults, and locates it in the committed history of each shard.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use vatwork_control::select_archived_rows;
use vatwork_kernel::{CutChecker, CutError, parse_command_write};
use vatwork_types::{
    ClientId, ShardId, TokenId,
    backup::{Row, decode_chunk},
    cluster_map::{Grant, TokenRecord},
    control::ControlRequest,
    request::{Principal, Response},
    state::WriteSet,
};

use super::{
    Archive, TransientError,
    chain::CommandChain,
    cuts::{Image, read_cut, read_outline},
    feed::check_changes,
};
use crate::{
    cluster::{Delay, OPERATOR},
    workload::TaskContext,
};

const RETRY_DELAY: Delay = Delay::new(Duration::from_millis(10), Duration::from_secs(1));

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
        if let Ok((archive, images)) = result {
            tracing::info!("backup: completed");
            let archive = Archive { named_components, ..archive };
            context.access_workload(|workload| workload.archive = Some(archive)).await;
            join_all(images.iter().map(|(&shard, image)| check_changes(context, shard, image)))
                .await;
            return;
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

async fn attempt_backup(
    context: &TaskContext,
) -> Result<(Archive, BTreeMap<ShardId, Image>), TransientError> {
    let commit_log = context.access_workload(|workload| workload.cluster.commit_log.clone()).await;
    let min_counts = commit_log.lock().count_write_sets();
    let initial_terms = commit_log.lock().list_terms_and_memberships();
    let mut chain = CommandChain::default();
    let images = read_cut(context, &read_outline(context).await?.shards, &mut chain).await?;
    let chunks = images.iter().map(|(&shard, image)| (shard, image.chunks.clone())).collect();
    let mut archive = Archive { chunks, ..Archive::default() };
    let control_chunks = archive.chunks.remove(&ShardId::CONTROL).into_iter().flatten();
    let control_chunks = control_chunks
        .map(|chunk| select_archived_rows(&decode_rows(&chunk)).into_bytes())
        .collect();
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
    chain.check_cut(&archive.cut);
    archive.chunks.insert(ShardId::CONTROL, control_chunks);
    Ok((archive, images))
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
