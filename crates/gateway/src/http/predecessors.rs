//! Finds the idempotency keys that were used before a name moved to its current component.
//!
//! A name moves only after its component has ended, so no further key can run on a predecessor, and
//! reading its keys needs no lock. See `journal/bugs/key-after-new-deployment.md`.

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use vatwork_client::{Client, Error, Operator, Result};
use vatwork_types::{
    ComponentId, ShardId,
    control::ControlRequest,
    inspect::{KeyStatus, Query, Report},
    request::RequestError,
    session::format_sessionless_key,
};

use super::keyed_sessions::find_key_shard;

const MAX_CONCURRENT_QUERY_COUNT: usize = 16;

/// The other components that have had a name, and may store keys of this client. Newest first.
pub(super) struct Predecessors {
    name: String,
    components: Mutex<Vec<ComponentId>>,
}

impl Predecessors {
    /// `name` must have been bound to `current` before this call.
    pub async fn fetch_list(client: &Client, name: &str, current: ComponentId) -> Result<Self> {
        let mut components = client.fetch_name_history(name).await?.predecessors;
        components.retain(|component| *component != current);
        Ok(Self { name: name.to_owned(), components: components.into() })
    }

    /// The newest predecessor that stores `key`, and the shard of that session, unless `current` stores it too.
    pub async fn find_key_holder(
        &self,
        client: &Client,
        current: ComponentId,
        host: ShardId,
        key: &str,
    ) -> Result<Option<(ComponentId, ShardId)>> {
        let components = self.components.lock().clone();
        if components.is_empty() {
            return Ok(None);
        }
        let key_shard = Box::pin(find_key_shard(client, current, host, key)).await?;
        let query_component = |component: ComponentId| {
            Box::pin(async move {
                let query_shard = |shard| {
                    query_key(
                        client,
                        shard,
                        format_sessionless_key(component),
                        Some(key.to_owned()),
                    )
                };
                let status = query_shard(component.shard).await?;
                if let Some(shard) = key_shard.filter(|shard| *shard != component.shard)
                    && status == KeyStatus::NotStored
                    && query_shard(shard).await? == KeyStatus::Stored
                {
                    return Ok((component, shard, KeyStatus::Stored));
                }
                Result::Ok((component, component.shard, status))
            })
        };
        let mut statuses =
            stream::iter(components).map(query_component).buffered(MAX_CONCURRENT_QUERY_COUNT);
        while let Some((component, shard, status)) = statuses.try_next().await? {
            if status == KeyStatus::Stored {
                let (.., current_status) = query_component(current).await?;
                return Ok((current_status != KeyStatus::Stored).then_some((component, shard)));
            }
            if status != KeyStatus::NotStored
                && self.remove_component(component)
                && status == KeyStatus::NoSession
            {
                let request =
                    ControlRequest::RemovePredecessor { name: self.name.clone(), component };
                let operator = Operator::new(client);
                tokio::spawn(async move { operator.send_control(request).await });
            }
        }
        Ok(None)
    }

    /// Returns `false` if a concurrent request has removed `component`.
    fn remove_component(&self, component: ComponentId) -> bool {
        self.components.lock().extract_if(.., |other| *other == component).count() > 0
    }
}

/// The shard in which this client has a session with `session_key`, among those of the components
/// that have had `name`. Without such a session, the shard of the current component.
pub(super) async fn find_session_shard(
    client: &Client,
    name: &str,
    session_key: &str,
) -> Result<ShardId> {
    let current_shard = client.resolve_name(name).await?.shard;
    let mut other_shards = client.fetch_name_history(name).await?.shards;
    other_shards.remove(&current_shard);
    if !other_shards.is_empty() {
        for shard in [current_shard].into_iter().chain(other_shards) {
            if query_key(client, shard, session_key.to_owned(), None).await? == KeyStatus::NotStored
            {
                return Ok(shard);
            }
        }
    }
    Ok(current_shard)
}

/// `false` only if no client has keys for `component`.
pub(crate) async fn may_store_keys(client: &Client, component: ComponentId) -> Result<bool> {
    let status =
        query_key(client, component.shard, format_sessionless_key(component), None).await?;
    Ok(status != KeyStatus::NoSession)
}

pub(crate) async fn query_key(
    client: &Client,
    shard: ShardId,
    session_key: String,
    key: Option<String>,
) -> Result<KeyStatus> {
    match Operator::new(client).inspect(shard, Query::KeyStatus { session_key, key }).await {
        Ok(Report::KeyStatus(status)) => Ok(status),
        Ok(report) => Err(Error::from_unexpected_response(report)),
        // A name can be bound to an ID whose shard does not exist.
        Err(Error::Refused(RequestError::NotFound { .. })) => Ok(KeyStatus::NoSession),
        Err(error) => Err(error),
    }
}
