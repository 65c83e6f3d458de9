//! Refuses an idempotency key that a session with the same session key stores in another shard.
//! See `journal/repeat-after-deploy.md`.

use vatwork_api::KeyCheck;
use vatwork_client::{Client, Error, Result};
use vatwork_types::{ShardId, inspect::KeyStatus, request::RequestError};

use crate::http::query_key;

/// Succeeds if the session in `own_shard` stores `key`, whatever the other shards do.
pub(crate) async fn check_other_shards(
    client: &Client,
    KeyCheck { session_key, other_shards }: &KeyCheck,
    own_shard: ShardId,
    key: &str,
) -> Result<()> {
    let is_stored = async |shard| {
        // The control group has no sessions, and answers no query.
        if shard == ShardId::CONTROL {
            return Ok(false);
        }
        let status = query_key(client, shard, session_key.clone(), Some(key.to_owned())).await;
        status.map(|status| status == KeyStatus::Stored).map_err(convert_key_lookup_error)
    };
    for &shard in other_shards {
        match is_stored(shard).await {
            Ok(false) => {}
            _ if is_stored(own_shard).await? => break,
            result => {
                result?;
                return Err(RequestError::from_key_of_other_shard(session_key, shard, key).into());
            }
        }
    }
    Ok(())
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
