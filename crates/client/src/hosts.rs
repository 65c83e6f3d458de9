//! Finds the *host* of a component: the shard that runs it.
//!
//! A shard refuses a request about a component that it does not host, and names the host that it knows. The shard in the
//! component's ID, its *home*, always knows one. Nothing is cached, so no request waits for a former host that is down.

use std::time::Duration;

use vatwork_api::ClientRequest;
use vatwork_types::{
    ComponentId, ShardId,
    request::{RequestBody, RequestError, Response, ShardRequest},
};

use crate::{Client, Error, Result};

/// A former host names the home, which names the host. Further redirects mean that a move is in progress.
const IMMEDIATE_REDIRECT_COUNT: u32 = 2;
const REDIRECT_DELAY_STEP: Duration = Duration::from_millis(2);
const MAX_REDIRECT_DELAY: Duration = Duration::from_millis(200);

/// Waits before the attempt that follows `redirect_count` redirects.
pub(crate) async fn wait_after_redirects(redirect_count: u32) {
    if let step_count @ 1.. = redirect_count.saturating_sub(IMMEDIATE_REDIRECT_COUNT) {
        tokio::time::sleep((REDIRECT_DELAY_STEP * step_count).min(MAX_REDIRECT_DELAY)).await;
    }
}

impl Client {
    /// The shard that runs `component` now, or in which it has terminated. The component need not exist.
    pub async fn find_host(&self, component: ComponentId) -> Result<ShardId> {
        self.find_host_from(component.shard, component).await
    }

    /// Like [`Self::find_host`], but asks `first_shard` first.
    pub async fn find_host_from(
        &self,
        first_shard: ShardId,
        component: ComponentId,
    ) -> Result<ShardId> {
        Ok(self.fetch_generation_and_host(first_shard, component).await?.1)
    }

    /// A number that changes whenever the state of `component` may have been rewound, as by a restore.
    pub async fn get_generation(&self, component: ComponentId) -> Result<u32> {
        Ok(self.fetch_generation_and_host(component.shard, component).await?.0)
    }

    async fn fetch_generation_and_host(
        &self,
        first_shard: ShardId,
        component: ComponentId,
    ) -> Result<(u32, ShardId)> {
        match self.send_to_host(first_shard, ShardRequest::GetGeneration(component)).await? {
            Response::Generation { generation, host } => {
                Ok((generation, host.unwrap_or(component.shard)))
            }
            response => Err(Error::from_unexpected_response(response)),
        }
    }

    /// Sends `request` to `first_shard`, and then to each shard that a `Moved` refusal names.
    pub async fn send_to_host(
        &self,
        first_shard: ShardId,
        request: ShardRequest,
    ) -> Result<Response> {
        let (mut shard, mut redirect_count) = (first_shard, 0);
        loop {
            let body = RequestBody::Shard(shard, request.clone());
            match self.send_request(ClientRequest::Routed(body)).await {
                Err(Error::Refused(RequestError::Moved { shard: host })) => shard = host,
                result => return result,
            }
            redirect_count += 1;
            wait_after_redirects(redirect_count).await;
        }
    }
}
