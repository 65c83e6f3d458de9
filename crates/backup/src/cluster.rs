//! Requests to the cluster that is being backed up or restored.

use std::{num::NonZeroU32, time::Duration};

use anyhow::{Result, ensure};
use vatwork_api::ClientRequest;
use vatwork_client::{Error, Operator, generate_key};
use vatwork_kernel::LossReport;
use vatwork_types::{
    ShardId,
    backup::{BackupRequest, BackupResponse},
    control::ControlRequest,
    format::FormatVersion,
    request::{RequestBody, Response},
};

pub enum Progress<'a> {
    /// A chunk of this many bytes was transferred.
    Transferred(usize),
    /// The capture starts again for this reason.
    Restarted(&'a anyhow::Error),
    /// The shard's stale replica, which is the only source of this report, is about to be deleted.
    Replacing(ShardId, &'a LossReport),
    /// A restore begins with a directory's cut of this time, which its repetition must select too.
    Selected { unix_time_us: u64 },
}

#[derive(Debug, thiserror::Error)]
#[error("shard={shard} did not answer within {timeout:?}; see `vatwork cluster status`")]
pub(crate) struct RequestTimeout {
    pub shard: ShardId,
    pub timeout: Duration,
}

#[derive(Clone, Copy)]
pub struct Cluster<'a> {
    pub operator: &'a Operator,
    pub request_timeout: Duration,
    /// The most that a capture reads from each node.
    pub read_mib_per_s: NonZeroU32,
    pub report_progress: &'a dyn Fn(Progress<'_>),
}

impl Cluster<'_> {
    /// Returns `None` for a request that has no result.
    pub(crate) async fn send_request(
        self,
        shard: ShardId,
        request: BackupRequest,
    ) -> Result<Option<BackupResponse>> {
        let request = ClientRequest::Routed(RequestBody::Backup(shard, request));
        match self.apply_timeout(shard, self.operator.get_client().send_request(request)).await? {
            Response::Done => Ok(None),
            Response::Backup(response) => Ok(Some(response)),
            response => Err(Error::from_unexpected_response(response).into()),
        }
    }

    pub(crate) async fn record_action(self, action: &str) -> Result<()> {
        let record =
            ControlRequest::RecordAction { key: generate_key(), action: action.to_owned() };
        self.apply_timeout(ShardId::CONTROL, self.operator.send_control(record)).await.map(drop)
    }

    pub(crate) async fn apply_timeout<T>(
        self,
        shard: ShardId,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T> {
        let timeout = self.request_timeout;
        let result = tokio::time::timeout(timeout, request)
            .await
            .map_err(|_| RequestTimeout { shard, timeout })?;
        Ok(result?)
    }
}

/// Rows pass through this process, so it must encode them as the cluster does.
pub(crate) fn check_cluster_version(version: FormatVersion) -> Result<()> {
    let own_version = FormatVersion::CURRENT;
    ensure!(
        version == own_version,
        "the cluster has format_version={version}, but this command has {own_version}; use the \
         vatwork command of that version"
    );
    Ok(())
}
