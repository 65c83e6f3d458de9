//! A session's side of the [keys that targets store](crate::keys).

use vatwork_abi::{Reason, Rejection};
use vatwork_types::{
    keys::{KeyHash, UsedKey},
    request::{RequestError, Response},
    session::{CommandId, SINGLE_USE_KEY_PREFIX, is_key_namespace},
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::{
    Kernel,
    delivery::routing::create_failure,
    identity::{HolderId, Message, PromiseId},
    keys::{KeyClaim, KeyRefusal},
    storage::{
        encode,
        rows::{Session, Subscriber},
        schema::PromiseKey,
    },
};

/// `None` unless a caller can repeat the command `id`.
pub fn find_repeatable_key(id: &CommandId) -> Option<&str> {
    match id {
        CommandId::Key(key) if !key.starts_with(SINGLE_USE_KEY_PREFIX) => Some(key),
        _ => None,
    }
}

fn create_error(key: &str, refusal: KeyRefusal) -> RequestError {
    let session = match refusal {
        KeyRefusal::Used(session) => session,
        KeyRefusal::TooOld => return RequestError::NoStoredResult,
        KeyRefusal::QuotaExceeded(_) => {
            return RequestError::Invalid { message: refusal.describe_cause() };
        }
    };
    let advice = format!(
        "the target has received a message with this key from session={session}: fetch the key's \
         result there, or use a new key for a new call; this one is refused as if"
    );
    RequestError::from_key_conflict(&advice, key)
}

impl Kernel {
    /// Claims `key` for a new `message`, at once if its target is in this shard.
    pub(super) fn claim_message_key(
        &mut self,
        message: &Message,
        key: &str,
        submission_time_us: u64,
    ) -> Result<(), RequestError> {
        let claim = self.create_claim(message.sender.holder, key, submission_time_us);
        if self.has_transit(message) {
            self.attach_claim(message, claim);
        } else if let Some(component) = message.target.get_component() {
            self.claim_key(component, claim, false)
                .map_err(|refusal| create_error(key, refusal))?;
        }
        Ok(())
    }

    fn create_claim(&mut self, holder: HolderId, key: &str, submission_time_us: u64) -> KeyClaim {
        let unix_time_us = match submission_time_us {
            0 => self.now.unix_us,
            time_us => time_us.min(self.now.unix_us),
        };
        let (shard, session) = (self.shard, self.get_session_id(holder));
        let client = self.get_session_details(holder).client;
        let Session { key: session_key, idle_timeout_s, .. } = self.get_session(holder);
        let is_named = is_key_namespace(session_key);
        // Stored rows depend on both formulas, so they must never change.
        let hash = xxh3_128(&encode(&(client, is_named.then_some(session_key), key)));
        let origin = xxh3_64(&encode(&(shard, session_key)));
        KeyClaim {
            hash: KeyHash((hash >> u64::BITS) as u64, hash as u64),
            key: UsedKey { client, session, origin, unix_time_us, retention_s: *idle_timeout_s },
        }
    }

    /// The target has refused the message whose reply is `promise`. The refusal is not stored, because
    /// the target judges every repeat too.
    pub(crate) fn refuse_keyed_command(&mut self, promise: PromiseId, refusal: KeyRefusal) {
        let row = self.store.get(PromiseKey(promise));
        if let Some(Subscriber::Command(session, id)) =
            row.and_then(|row| row.first_subscriber.clone())
            && let Some(key) = find_repeatable_key(&id)
        {
            if let Some(pending) = self.take_pending_reply(session, &id) {
                self.answer_pending_reply(pending, Response::Refused(create_error(key, refusal)));
            }
            self.discard_result(session, id);
        }
        // For the holders of a pipelined call's promise.
        let causes = vec![create_failure(&refusal.describe_cause()).reason];
        self.settle_promise(promise, Err(Rejection { causes, ..Reason::ResolverDropped.into() }));
    }
}
