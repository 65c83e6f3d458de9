//! Refuses an idempotency key that a session with the same session key stores in another shard.
//! See `journal/bugs/repeat-after-deploy.md`.

use std::time::Duration;

use tokio::time::sleep;
use vatwork_api::KeyCheck;
use vatwork_client::{Client, Error, Result};
use vatwork_types::{ShardId, inspect::KeyStatus, request::RequestError};

use crate::http::query_key;

/// How long the session's own shard may take to answer before the others are queried without it.
const OWN_SHARD_TIMEOUT: Duration = Duration::from_millis(250);

/// Succeeds if the session in `own_shard` stores `key`, although another shard is unavailable.
pub(crate) async fn check_other_shards(
    client: &Client,
    check: &KeyCheck,
    own_shard: ShardId,
    key: &str,
) -> Result<()> {
    // If a refusal waited for `own_shard`, `key` could expire, and a resend would pass the check.
    let find_after_timeout = async {
        sleep(OWN_SHARD_TIMEOUT).await;
        find_storing_shard(client, check, key).await
    };
    let storing_shard = tokio::select! {
        biased;
        is_stored = is_key_stored(client, check, own_shard, key) => match is_stored? {
            true => None,
            false => find_storing_shard(client, check, key).await?,
        },
        Ok(Some(shard)) = find_after_timeout => Some(shard),
    };
    storing_shard.map_or(Ok(()), |shard| {
        Err(RequestError::from_key_of_other_shard(&check.session_key, shard, key).into())
    })
}

async fn find_storing_shard(
    client: &Client,
    check: &KeyCheck,
    key: &str,
) -> Result<Option<ShardId>> {
    for &shard in &check.other_shards {
        if is_key_stored(client, check, shard, key).await? {
            return Ok(Some(shard));
        }
    }
    Ok(None)
}

async fn is_key_stored(
    client: &Client,
    check: &KeyCheck,
    shard: ShardId,
    key: &str,
) -> Result<bool> {
    // The control group has no sessions, and answers no query.
    if shard == ShardId::CONTROL {
        return Ok(false);
    }
    let status = query_key(client, shard, check.session_key.clone(), Some(key.to_owned())).await;
    status.map(|status| status == KeyStatus::Stored).map_err(convert_key_lookup_error)
}

/// A shard that has lost commits refuses a query as a `Conflict`. That has no effect, but the shard
/// can no longer tell whether a command with the key has run.
fn convert_key_lookup_error(error: Error) -> Error {
    match error {
        Error::Refused(RequestError::Conflict { message }) => {
            RequestError::ShardLost { message }.into()
        }
        error => error,
    }
}
