//! Finds the idempotency keys that were used before a name moved to its current component.
//!
//! A name moves only after its component has ended, so no further key can run on a predecessor, and
//! reading its keys needs no lock. See `journal/bugs/key-after-new-deployment.md`.

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use vatwork_client::{Client, Operator, Result};
use vatwork_types::{ComponentId, ShardId, control::ControlRequest, inspect::KeyStatus};

use super::key_search::{ResultLocation, look_up_key, query_key, search_key};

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

    pub fn is_empty(&self) -> bool {
        self.components.lock().is_empty()
    }

    /// The result of `key` that the newest predecessor leads to. Removes those that can lead to none which the keys of
    /// `current`, in `host`, do not.
    pub async fn find_result(
        &self,
        client: &Client,
        current: ComponentId,
        host: ShardId,
        key: &str,
    ) -> Result<Option<ResultLocation>> {
        let components = self.components.lock().clone();
        let search_component = |component: ComponentId| {
            Box::pin(async move {
                Result::Ok((
                    component,
                    search_key(client, component, component.shard, Some(key)).await?,
                ))
            })
        };
        let mut searches =
            stream::iter(components).map(search_component).buffered(MAX_CONCURRENT_QUERY_COUNT);
        while let Some((component, search)) = searches.try_next().await? {
            if search.location.is_some() {
                return Ok(search.location);
            }
            if search.has_own_session {
                continue;
            }
            // A deployment copies the keys, but `bind_name` does not.
            if let Some(scope) = search.used_scope
                && (Box::pin(look_up_key(client, current, host, None)).await?)
                    .is_none_or(|lookup| lookup.scope != scope)
            {
                continue;
            }
            if self.remove_component(component) && !search.has_any_session {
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
