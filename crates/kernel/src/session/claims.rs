//! A session's side of the [keys that targets store](crate::keys).
//!
//! A component's sessionless requests have a session in each shard that has hosted it. The target's row of a key says
//! which of them stores the result, so that row must last as long as the result.

use std::time::Duration;

use vatwork_abi::{Reason, Rejection, Value};
use vatwork_types::{
    ClientId, ComponentId, SessionId, ShardId,
    keys::{KeyHash, UsedKey},
    request::{Principal, RequestError, Response},
    session::{CommandId, SINGLE_USE_KEY_PREFIX, is_key_namespace, is_sessionless_key},
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::{
    Kernel,
    delivery::routing::create_failure,
    identity::{HolderId, Identity, Message, PromiseId, ResolverRole, RetryChain},
    keys::{KeyClaim, KeyRefusal},
    quota::payers::Payer,
    storage::{
        encode,
        rows::{Alarm, AlarmHandle, CommandResult, CommandState, Session, Subscriber},
        schema::{ClaimingSessionKey, ImportNameKey, PromiseKey, ResultKey, SessionKey},
    },
};

/// `None` unless a caller can repeat the command `id`.
pub fn find_repeatable_key(id: &CommandId) -> Option<&str> {
    match id {
        CommandId::Key(key) if !key.starts_with(SINGLE_USE_KEY_PREFIX) => Some(key),
        _ => None,
    }
}

/// A target keeps a claim for an hour longer than a sessionless result lasts.
const CLAIM_RENEWAL_INTERVAL: Duration = Duration::from_secs(30 * 60);
/// Shorter than an introduction keeps this shard in a tree.
const RENEWAL_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Stored rows depend on this formula, so it must never change.
fn compute_key_hash(client: ClientId, namespace: Option<&str>, key: &str) -> KeyHash {
    let hash = xxh3_128(&encode(&(client, namespace, key)));
    KeyHash((hash >> u64::BITS) as u64, hash as u64)
}

/// Stored rows depend on this formula too.
fn compute_origin(shard: ShardId, session_key: &str) -> u64 {
    xxh3_64(&encode(&(shard, session_key)))
}

fn create_error(key: &str, refusal: KeyRefusal) -> RequestError {
    let session = match refusal {
        KeyRefusal::Used { session, .. } => session,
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
                .map_err(|refusal| self.describe_refusal(message.sender.holder, key, refusal))?;
        }
        Ok(())
    }

    fn describe_refusal(
        &mut self,
        session: HolderId,
        key: &str,
        refusal: KeyRefusal,
    ) -> RequestError {
        let (own_shard, session_key) = (self.shard, &self.get_session(session).key);
        match refusal {
            KeyRefusal::Used { session: SessionId { shard, .. }, origin }
                if shard != own_shard
                    && is_sessionless_key(session_key)
                    && origin == compute_origin(shard, session_key) =>
            {
                RequestError::Moved { shard }
            }
            _ => create_error(key, refusal),
        }
    }

    /// The shard of the session through which `client` has sent `key` to `component`, outside any namespace.
    pub(crate) fn find_key_shard(
        &mut self,
        client: ClientId,
        component: ComponentId,
        key: &str,
    ) -> Option<ShardId> {
        Some(self.find_used_key(component, compute_key_hash(client, None, key))?.session.shard)
    }

    pub(crate) fn has_unclaimed_keys(&mut self, principal: Principal, session_key: &str) -> bool {
        (self.find_keyed_session(principal, session_key))
            .is_some_and(|session| self.store.get(ClaimingSessionKey(session)).is_none())
    }

    /// The command `id` is pending. Returns `None` unless it is a sessionless request with a key.
    pub(super) fn schedule_claim_renewal(
        &mut self,
        session: HolderId,
        id: &CommandId,
    ) -> Option<AlarmHandle> {
        let key = find_repeatable_key(id)
            .filter(|_| is_sessionless_key(&self.get_session(session).key))?;
        Some(self.schedule_alarm(
            session,
            CLAIM_RENEWAL_INTERVAL,
            Alarm::RenewClaim(key.to_owned()),
        ))
    }

    /// Sends a barrier with a new claim of `key`, whose call is still pending.
    pub(crate) fn renew_claim(&mut self, session: HolderId, key: String) {
        let id = CommandId::Key(key.clone());
        let result_key = ResultKey(session, id.clone());
        let (Some(_), Some(&CommandResult { state: CommandState::Pending(subscription), .. })) =
            (self.store.get(SessionKey(session)).map(drop), self.store.get(result_key.clone()))
        else {
            return;
        };
        // Only a shard that holds a reference, and is in its tree, may send to it.
        let callee = self.store.get_promise(subscription.promise).callee.filter(|callee| {
            self.store.get(ImportNameKey(Identity::from_root(*callee), session)).is_some()
        });
        let is_joining = callee.is_some_and(|callee| !self.rejoin_reference_tree(callee));
        let delay = if is_joining { RENEWAL_RETRY_DELAY } else { CLAIM_RENEWAL_INTERVAL };
        let alarm = self.schedule_alarm(session, delay, Alarm::RenewClaim(key.clone()));
        self.store.get_mut(result_key).expect("it was just read").alarm = Some(alarm);
        let Some(callee) = callee.filter(|_| !is_joining) else { return };
        let root = Identity::from_root(callee);
        let (sender, claim) = (self.get_sender(session), self.create_claim(session, &key, 0));
        let mut barrier =
            Box::new(Message::new(sender, root, String::new(), Value::null(), Default::default()));
        barrier.payer = Payer::Client(claim.key.client);
        self.attach_reply(&mut barrier, ResolverRole::Barrier);
        let promise = barrier.reply.expect("it was just attached").promise;
        self.create_promise(promise, session, Some(callee), RetryChain::default());
        self.adjust_promise(promise, -1);
        self.attach_claim(&barrier, claim);
        self.retain_message(&barrier);
        self.send_message(barrier);
    }

    fn create_claim(&mut self, holder: HolderId, key: &str, submission_time_us: u64) -> KeyClaim {
        let unix_time_us = match submission_time_us {
            0 => self.now.unix_us,
            time_us => time_us.min(self.now.unix_us),
        };
        let (shard, session) = (self.shard, self.get_session_id(holder));
        let client = self.get_session_details(holder).client;
        let Session { key: session_key, idle_timeout_s, .. } = self.get_session(holder);
        let namespace = is_key_namespace(session_key).then_some(session_key.as_str());
        let origin = compute_origin(shard, session_key);
        KeyClaim {
            hash: compute_key_hash(client, namespace, key),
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
                let error = self.describe_refusal(session, key, refusal);
                self.answer_pending_reply(pending, Response::Refused(error));
            }
            self.discard_result(session, id);
        }
        // For the holders of a pipelined call's promise.
        let causes = vec![create_failure(&refusal.describe_cause()).reason];
        self.settle_promise(promise, Err(Rejection { causes, ..Reason::ResolverDropped.into() }));
    }
}
