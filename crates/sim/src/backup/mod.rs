//! The client side of backup and restore. It follows the protocol of `vatwork-backup`, whose own
//! client needs sockets and timers, and shares its row selection and its consistency check.

mod capture;
mod chain;
mod cuts;
mod feed;
mod restore;

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use vatwork_types::{
    ComponentId, ShardId,
    backup::BackupRequest,
    request::{RequestBody, RequestError, Response},
};

pub use self::{capture::run_backup, feed::apply_chunks, restore::run_restore};
use crate::{model::Cut, workload::TaskContext};

#[derive(Default)]
pub struct Archive {
    pub cut: Cut,
    /// The control group's included.
    chunks: BTreeMap<ShardId, Vec<Bytes>>,
    /// The components whose IDs were bound as names before the backup began.
    named_components: Vec<ComponentId>,
}

/// The attempt must be repeated, because a cut or a forming shard was lost, or no cut was free.
struct TransientError;

async fn send_step(
    context: &TaskContext,
    shard: ShardId,
    request: BackupRequest,
) -> Result<Response, TransientError> {
    match context.send_request(RequestBody::Backup(shard, request)).await {
        Response::Refused(RequestError::NotFound { .. }) => Err(TransientError),
        // The cuts of crashed clients count toward their token's limit until they expire.
        Response::Refused(RequestError::Conflict { message }) if message.contains("cut_count=") => {
            Err(TransientError)
        }
        Response::Refused(error) => panic!("shard={shard} refused a backup request: {error}"),
        response => Ok(response),
    }
}

async fn broadcast_step(
    context: &TaskContext,
    shards: impl IntoIterator<Item = &ShardId>,
    request: BackupRequest,
) -> Result<Vec<Response>, TransientError> {
    try_join_all(shards.into_iter().map(|shard| send_step(context, *shard, request.clone()))).await
}

fn format_name(component: ComponentId) -> String {
    format!("component-{}-{}-{}", component.shard, component.epoch.0, component.counter)
}
