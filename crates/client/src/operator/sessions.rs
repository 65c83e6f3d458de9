//! Lists and closes the sessions of all clients.

use futures::future::try_join_all;
use vatwork_api::ClientRequest;
use vatwork_types::{
    SessionId, ShardId,
    inspect::{Query, Report, SessionSummary},
    session::SessionOperation,
};

use super::{Operator, PAGE_LIMIT, collect_pages};
use crate::{Error, Result};

impl Operator {
    pub async fn list_sessions(&self) -> Result<Vec<SessionSummary>> {
        let shards = self.list_kernel_shards().await?;
        let lists = shards.into_iter().map(|shard| self.list_shard_sessions(shard));
        Ok(try_join_all(lists).await?.concat())
    }

    pub async fn list_shard_sessions(&self, shard: ShardId) -> Result<Vec<SessionSummary>> {
        collect_pages(usize::MAX, |last: Option<&SessionSummary>| {
            let after = last.map(|summary| summary.first_id);
            async move {
                match self.inspect(shard, Query::Sessions { after, limit: PAGE_LIMIT }).await? {
                    Report::Sessions(page) => Ok(page),
                    report => Err(Error::from_unexpected_response(report)),
                }
            }
        })
        .await
    }

    /// Ends a session of any client, and records that in the audit log. Its idempotency keys stay
    /// until they expire. With `discards_keys` they do not, so a repeated call runs again.
    pub async fn close_session(&self, session: SessionId, discards_keys: bool) -> Result<()> {
        let operation = SessionOperation::ForceClose { discards_keys };
        self.client.send_request(ClientRequest::from_operation(session, operation)).await.map(drop)
    }
}
