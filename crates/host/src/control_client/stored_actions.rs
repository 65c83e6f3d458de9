//! The audit records of recovery overrides and captures that the control group has yet to confirm.
//!
//! An override cannot wait for the control group, which may be the group that it recovers. Its
//! record enters the node's log before its effects do, so it is durable whenever they are.

use std::sync::Arc;

use vatwork_storage::{LogRecord, LogStore};
use vatwork_types::{TokenId, control::ActionBatch};

/// The value is a list of `(TokenId, ActionBatch)` in postcard.
const METADATA_KEY: &str = "unconfirmed_actions";

pub struct StoredActions {
    log: Arc<dyn LogStore>,
    actions: Vec<(TokenId, ActionBatch)>,
}

impl StoredActions {
    pub fn open(log: Arc<dyn LogStore>) -> Self {
        let value = log.get_metadata(METADATA_KEY).unwrap_or_else(|| [0].as_slice().into());
        let actions = postcard::from_bytes(&value).unwrap_or_else(|error| {
            tracing::error!(%error, key = METADATA_KEY, "discarding malformed audit records");
            Vec::new()
        });
        Self { log, actions }
    }

    pub fn list_actions(&self) -> Vec<(TokenId, ActionBatch)> {
        self.actions.clone()
    }

    /// Returns false if the action is stored already.
    pub fn insert_action(&mut self, action: (TokenId, ActionBatch)) -> bool {
        let is_new = !self.actions.contains(&action);
        if is_new {
            self.actions.push(action);
            self.write_actions();
        }
        is_new
    }

    pub fn remove_action(&mut self, action: &(TokenId, ActionBatch)) {
        self.actions.retain(|stored| stored != action);
        self.write_actions();
    }

    fn write_actions(&self) {
        let value = postcard::to_stdvec(&self.actions).expect("it is serializable").into();
        self.log.submit_batch(vec![LogRecord::SetMetadata { key: METADATA_KEY.to_owned(), value }]);
    }
}
