//! The sessions that store the results of one client's keyed requests to one component. All nodes share them.
//!
//! A request uses the session in the component's host, so a component that has moved has several. The host knows which of
//! them has each key, and refuses a repeat in another one as `Moved`. See `journal/design/following-moves.md`.
//!
//! Invariant: the session in the component's home is open while any other one is in use. So the home alone can tell
//! that a component has no keys.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use vatwork_client::{
    Cleanup, Client, Error, Operator, Reference, Result, Session, SessionOptions,
};
use vatwork_types::{
    ComponentId, ShardId,
    inspect::{KeyStatus, Query, Report},
    session::{Capability, format_sessionless_key},
};

use super::predecessors::{Predecessors, query_key};

/// How long a result is kept under its idempotency key.
pub(super) const KEY_RETENTION: Duration = Duration::from_secs(24 * 60 * 60);

pub(super) struct KeyedSessions {
    component: ComponentId,
    predecessors: Predecessors,
    home_root: OnceCell<Reference>,
    other_roots: Mutex<HashMap<ShardId, Arc<OnceCell<Reference>>>>,
    /// Whether the home's session can have keys of release 0.3, of which the host knows nothing.
    has_unclaimed_keys: OnceCell<bool>,
}

impl KeyedSessions {
    pub fn new(component: ComponentId, predecessors: Predecessors) -> Self {
        let (home_root, other_roots, has_unclaimed_keys) = Default::default();
        Self { component, predecessors, home_root, other_roots, has_unclaimed_keys }
    }

    /// The component's root in the session in `shard`.
    pub async fn get_root(&self, client: &Client, shard: ShardId) -> Result<Reference> {
        let import_root = |shard| {
            Box::pin(async move {
                let session = join_keyed_session(client, self.component, shard).await?;
                session.import(Capability::Root(self.component)).await
            })
        };
        let home_root =
            self.home_root.get_or_try_init(|| import_root(self.component.shard)).await?;
        if shard == self.component.shard {
            return Ok(home_root.clone());
        }
        let cell = self.other_roots.lock().entry(shard).or_default().clone();
        cell.get_or_try_init(|| import_root(shard)).await.cloned()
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

    /// The earlier component of the name to which this client has sent a request with `key`, and its session's shard.
    pub async fn find_predecessor(
        &self,
        client: &Client,
        host: ShardId,
        key: &str,
    ) -> Result<Option<(ComponentId, ShardId)>> {
        self.predecessors.find_key_holder(client, self.component, host, key).await
    }

    /// The session that stores the result of `key`, if any does.
    pub async fn find_result_session(
        &self,
        client: &Client,
        host: ShardId,
        key: &str,
    ) -> Result<Session> {
        let (component, shard) = match self.find_predecessor(client, host, key).await? {
            Some(holder) => holder,
            None => {
                let shard = find_key_shard(client, self.component, host, key).await?;
                (self.component, shard.unwrap_or(self.component.shard))
            }
        };
        match (component, shard) == (self.component, host) {
            true => Ok(self.get_root(client, host).await?.get_session().clone()),
            false => join_keyed_session(client, component, shard).await,
        }
    }
}

/// The shard through which this client has sent `key` to `component` or to one of its predecessors.
pub(super) async fn find_key_shard(
    client: &Client,
    component: ComponentId,
    host: ShardId,
    key: &str,
) -> Result<Option<ShardId>> {
    match Operator::new(client)
        .inspect(host, Query::KeyShard { component, key: key.to_owned() })
        .await?
    {
        Report::KeyShard(shard) => Ok(shard),
        report => Err(Error::from_unexpected_response(report)),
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
