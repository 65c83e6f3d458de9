//! The sessions that store the results of one client's keyed requests to one component. All nodes share them.
//!
//! A request uses the session in the component's host, so a component that has moved has several. The host knows which of
//! them has each key, and refuses a repeat in another one as `Moved`. See `journal/design/following-moves.md`.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use vatwork_client::{Cleanup, Client, Operator, Reference, Result, Session, SessionOptions};
use vatwork_types::{
    ComponentId, ShardId,
    inspect::{KeyStatus, Query, Report},
    session::{Capability, format_sessionless_key},
};

use super::{
    key_search::{ResultLocation, query_key, search_key},
    predecessors::Predecessors,
};

/// How long a result is kept under its idempotency key.
pub(super) const KEY_RETENTION: Duration = Duration::from_secs(24 * 60 * 60);

pub(super) struct KeyedSessions {
    component: ComponentId,
    predecessors: Predecessors,
    roots: Mutex<HashMap<ShardId, Arc<OnceCell<Reference>>>>,
    /// Whether the home's session can have keys of release 0.3, of which the host knows nothing.
    has_unclaimed_keys: OnceCell<bool>,
}

impl KeyedSessions {
    pub fn new(component: ComponentId, predecessors: Predecessors) -> Self {
        let (roots, has_unclaimed_keys) = Default::default();
        Self { component, predecessors, roots, has_unclaimed_keys }
    }

    /// The component's root in the session in `shard`.
    pub async fn get_root(&self, client: &Client, shard: ShardId) -> Result<Reference> {
        let import_root = || {
            Box::pin(async move {
                let session = join_keyed_session(client, self.component, shard).await?;
                session.import(Capability::Root(self.component)).await
            })
        };
        let cell = self.roots.lock().entry(shard).or_default().clone();
        cell.get_or_try_init(import_root).await.cloned()
    }

    /// Whether the home must judge a request with `key` whose first attempt has this `age`, because `host` may not know
    /// of that attempt.
    pub async fn is_unclaimed_key(
        &self,
        client: &Client,
        host: ShardId,
        key: &str,
        age: Duration,
    ) -> Result<bool> {
        let home = self.component.shard;
        if host == home {
            return Ok(false);
        }
        let check = Box::pin(async {
            let session_key = || format_sessionless_key(self.component);
            let query_home = || async {
                let query = Query::HasUnclaimedKeys { session_key: session_key() };
                Result::Ok(
                    Operator::new(client).inspect(home, query).await?
                        != Report::HasUnclaimedKeys(false),
                )
            };
            Ok(*self.has_unclaimed_keys.get_or_try_init(query_home).await?
                && (age > KEY_RETENTION / 2
                    || query_key(client, home, session_key(), Some(key.to_owned())).await?
                        == KeyStatus::Stored))
        });
        check.await
    }

    /// The earlier component of the name to which this client has sent a request with `key`. It may miss one of which
    /// the host has the key, and so refuses the request by itself.
    pub async fn find_predecessor(
        &self,
        client: &Client,
        host: ShardId,
        key: &str,
    ) -> Result<Option<ComponentId>> {
        if self.predecessors.is_empty() {
            return Ok(None);
        }
        let search = Box::pin(self.predecessors.find_result(client, self.component, host, key));
        let Some(earlier) = search.await? else {
            return Ok(None);
        };
        let location = self.find_own_result(client, host, key).await?.unwrap_or(earlier);
        Ok(Some(location.component).filter(|component| *component != self.component))
    }

    /// The result of `key` that the component's own keys and sessions lead to.
    pub async fn find_own_result(
        &self,
        client: &Client,
        host: ShardId,
        key: &str,
    ) -> Result<Option<ResultLocation>> {
        Ok(Box::pin(search_key(client, self.component, host, Some(key))).await?.location)
    }

    /// The session that stores the result of `key`, if any does.
    pub async fn find_result_session(
        &self,
        client: &Client,
        host: ShardId,
        key: &str,
    ) -> Result<Session> {
        let location = match self.find_own_result(client, host, key).await? {
            None => self.predecessors.find_result(client, self.component, host, key).await?,
            location => location,
        };
        let ResultLocation { component, shard } =
            location.unwrap_or(ResultLocation { component: self.component, shard: host });
        match (component, shard) == (self.component, host) {
            true => Ok(self.get_root(client, host).await?.get_session().clone()),
            false => join_keyed_session(client, component, shard).await,
        }
    }
}

async fn join_keyed_session(
    client: &Client,
    component: ComponentId,
    shard: ShardId,
) -> Result<Session> {
    let options = SessionOptions {
        shard: Some(shard),
        key: Some(format_sessionless_key(component)),
        idle_timeout: KEY_RETENTION,
        cleanup: Cleanup::Manual,
        sheds_load: true,
    };
    client.join_session(options).await
}
