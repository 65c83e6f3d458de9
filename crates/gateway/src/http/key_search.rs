//! Finds the session that stores the result of a sessionless request's idempotency key.
//!
//! The target's row of the key names that session, and follows each move and deployment. Only two kinds of result have
//! no row: a key of release 0.3, and a rejection by a component that had terminated. Those are in the component's home,
//! or in its last host if release 0.4 stored the rejection.

use std::collections::BTreeSet;

use vatwork_client::{Client, Error, Operator, Result};
use vatwork_types::{
    ComponentId, ShardId,
    inspect::{KeyStatus, Query, Report},
    keys::KeyLookup,
    request::RequestError,
    session::format_sessionless_key,
};

/// The sessionless session of `component` in `shard`.
#[derive(Clone, Copy)]
pub(super) struct ResultLocation {
    pub component: ComponentId,
    pub shard: ShardId,
}

#[derive(Default)]
pub(super) struct KeySearch {
    /// Its component can be another one of the scope. If this is set, the other fields may be incomplete.
    pub location: Option<ResultLocation>,
    /// The component's scope, if that has keys.
    pub used_scope: Option<ComponentId>,
    /// Whether the caller has a session that can store a result without a row.
    pub has_own_session: bool,
    /// The same for any client.
    pub has_any_session: bool,
}

/// Asks `first_shard` for the host of `component`.
pub(super) async fn search_key(
    client: &Client,
    component: ComponentId,
    first_shard: ShardId,
    key: Option<&str>,
) -> Result<KeySearch> {
    let mut search = KeySearch::default();
    let Some(lookup) = look_up_key(client, component, first_shard, key).await? else {
        return Ok(search);
    };
    if let Some((session, key)) = lookup.session.zip(key) {
        let (shard, query) = (session.shard, Query::KeyTarget { session, key: key.to_owned() });
        if let Report::KeyTarget(Some(component)) =
            Operator::new(client).inspect(shard, query).await?
        {
            return Ok(KeySearch { location: Some(ResultLocation { component, shard }), ..search });
        }
    }
    search.used_scope = lookup.has_keys.then_some(lookup.scope);
    // A session forgets its older IDs, so `lookup.session` may still be the component's.
    let mut shards = BTreeSet::from([component.shard, lookup.host]);
    shards.extend(lookup.session.map(|session| session.shard));
    for shard in shards {
        let session_key = format_sessionless_key(component);
        match query_key(client, shard, session_key, key.map(str::to_owned)).await? {
            KeyStatus::NoSession => {}
            KeyStatus::NoOwnSession => search.has_any_session = true,
            KeyStatus::NotStored => (search.has_own_session, search.has_any_session) = (true, true),
            KeyStatus::Stored => {
                return Ok(KeySearch {
                    location: Some(ResultLocation { component, shard }),
                    ..search
                });
            }
        }
    }
    Ok(search)
}

/// `None` if the shard of `component` does not exist, which `bind_name` allows.
pub(super) async fn look_up_key(
    client: &Client,
    component: ComponentId,
    first_shard: ShardId,
    key: Option<&str>,
) -> Result<Option<KeyLookup>> {
    let query = Query::KeyLookup { component, key: key.map(str::to_owned) };
    match Operator::new(client).inspect(first_shard, query).await {
        Ok(Report::KeyLookup(lookup)) => Ok(Some(lookup)),
        Ok(report) => Err(Error::from_unexpected_response(report)),
        Err(Error::Refused(RequestError::NotFound { .. })) => Ok(None),
        Err(error) => Err(error),
    }
}

/// `false` only if no client has keys for `component`.
pub(crate) async fn may_store_keys(client: &Client, component: ComponentId) -> Result<bool> {
    let search = search_key(client, component, component.shard, None).await?;
    Ok(search.has_any_session || search.used_scope.is_some())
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
