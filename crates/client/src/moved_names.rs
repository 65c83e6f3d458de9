//! Finds the shards in which a program may have opened a session with the same key.
//!
//! A program that opens a keyed session in the shard of a name gets another session once that name
//! is deployed again elsewhere. See `journal/bugs/repeat-after-deploy.md`.

use std::sync::Arc;

use parking_lot::Mutex;
use vatwork_api::KeyCheck;
use vatwork_types::{ShardId, request::RequestError};

use crate::{Client, Error, Result};

/// Of a session that was opened with both a key and a shard.
pub(crate) struct MovedNames {
    own_shard: ShardId,
    key_check: Mutex<Arc<KeyCheck>>,
}

impl MovedNames {
    pub fn new(own_shard: ShardId, session_key: String) -> Self {
        let key_check = KeyCheck { session_key, other_shards: Default::default() };
        Self { own_shard, key_check: Mutex::new(Arc::new(key_check)) }
    }

    /// Adds every shard that `name` has been in, if the session's is among them.
    pub async fn add_name(&self, client: &Client, name: &str) -> Result<()> {
        let current_shard = match client.lookup_name(name).await {
            Err(Error::Refused(RequestError::NotFound { .. })) => None,
            result => Some(result?.shard),
        };
        let mut shards = client.fetch_name_history(name).await?.shards;
        shards.extend(current_shard);
        if shards.remove(&self.own_shard) {
            Arc::make_mut(&mut self.key_check.lock()).other_shards.extend(shards);
        }
        Ok(())
    }

    pub fn find_key_check(&self) -> Option<Arc<KeyCheck>> {
        Some(self.key_check.lock().clone()).filter(|check| !check.other_shards.is_empty())
    }
}
