//! A session's side of the [keys that targets store](crate::keys).
//!
//! A component's sessionless requests have a session in each shard that has hosted it. The target's row of a key says
//! which of them stores the result, so that row must last as long as the result.

use std::time::Duration;

use vatwork_abi::{Reason, Rejection, Value};
use vatwork_types::{
    ClientId, ComponentId, SessionId, ShardId,
    inspect::KeyStatus,
    keys::{KeyHash, KeyLookup, UsedKey},
    request::{Principal, RequestError, Response},
    session::{
        CommandId, RequestOptions, SINGLE_USE_KEY_PREFIX, is_key_namespace, is_sessionless_key,
        parse_sessionless_key,
    },
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::gaps::{PREDECESSOR_REFUSAL, UNCHECKED_PREDECESSOR_REFUSAL};
use crate::{
    Kernel,
    delivery::routing::create_failure,
    identity::{HolderId, Identity, Message, PromiseId, ResolverRole, RetryChain},
    keys::{KeyClaim, KeyRefusal, expiry::MAX_SUBMISSION_AGE},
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
pub fn compute_origin(shard: ShardId, session_key: &str) -> u64 {
    xxh3_64(&encode(&(shard, session_key)))
}

fn create_error(key: &str, refusal: KeyRefusal) -> RequestError {
    let session = match refusal {
        KeyRefusal::Used { session, .. } => session,
        KeyRefusal::TooOld => return RequestError::NoStoredResult,
        KeyRefusal::Terminated(home) => return RequestError::Moved { shard: home },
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

/// The claim of a new message, which no lookup has refused so far.
#[derive(Clone, Copy)]
pub(super) struct NewClaim {
    claim: KeyClaim,
    /// The lookup has to wait for the message's arrival.
    has_transit: bool,
}

/// Keeps the refusal of a command with `claim` from denying that an earlier call with its key has run.
pub(super) fn qualify_refusal(claim: Option<NewClaim>, error: RequestError) -> RequestError {
    match error {
        RequestError::Invalid { message } if claim.is_some_and(|claim| claim.has_transit) => {
            RequestError::UncheckedKey { message }
        }
        error => error,
    }
}

/// The stored text for a command with `claim` that follows a refusal.
pub(super) fn describe_predecessor_refusal(claim: Option<NewClaim>) -> &'static str {
    match claim.is_some_and(|claim| claim.has_transit) {
        true => UNCHECKED_PREDECESSOR_REFUSAL,
        false => PREDECESSOR_REFUSAL,
    }
}

impl Kernel {
    /// Looks up `key` if the target of the new `message` is in this shard. Otherwise ensures that its target will still
    /// have an earlier use of the key.
    pub(super) fn check_message_key(
        &mut self,
        message: &Message,
        key: &str,
        options: RequestOptions,
    ) -> Result<NewClaim, RequestError> {
        let (session, now_us) = (message.sender.holder, self.now.unix_us);
        let submission_time_us = match options.submission_time_us {
            0 => now_us,
            time_us => time_us.min(now_us),
        };
        let claim_time_us = if options.has_unknown_age { 0 } else { submission_time_us };
        let (claim, has_transit) =
            (self.create_claim(session, key, claim_time_us), self.has_transit(message));
        let result = match message.target.get_component() {
            Some(component) if !has_transit => {
                self.check_new_key(component, claim, submission_time_us)
            }
            _ if has_transit
                && Duration::from_micros(now_us - submission_time_us) > MAX_SUBMISSION_AGE =>
            {
                Err(KeyRefusal::TooOld)
            }
            _ => Ok(()),
        };
        result.map_err(|refusal| self.describe_refusal(session, key, refusal))?;
        Ok(NewClaim { claim, has_transit })
    }

    /// Claims the key of `message`, at once if its target is in this shard. Nothing may refuse it afterwards.
    pub(super) fn claim_message_key(
        &mut self,
        message: &Message,
        new_claim @ NewClaim { claim, has_transit }: NewClaim,
    ) -> Result<(), RequestError> {
        let component = message.target.get_component();
        let local_target =
            component.filter(|component| !has_transit && self.accepts_keys(*component));
        let host = component.map(|component| self.get_location(component));
        if (has_transit || local_target.is_some())
            && let Some(quota_bytes) = self.find_exceeded_key_quota(claim.key.client, host)
        {
            let message = KeyRefusal::QuotaExceeded(quota_bytes).describe_cause();
            return Err(qualify_refusal(Some(new_claim), RequestError::Invalid { message }));
        }
        if has_transit {
            self.attach_claim(message, claim);
        } else if let Some(component) = local_target {
            self.claim_key(component, claim);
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

    /// Answers [`Query::KeyLookup`](vatwork_types::inspect::Query::KeyLookup).
    pub(crate) fn look_up_key(
        &mut self,
        client: ClientId,
        component: ComponentId,
        key: Option<&str>,
    ) -> KeyLookup {
        let hash = key.map(|key| compute_key_hash(client, None, key));
        let session = hash.and_then(|hash| Some(self.find_used_key(component, hash)?.session));
        let scope = self.get_key_scope(component);
        let has_keys = session.is_some() || self.has_scope_keys(scope);
        KeyLookup { host: self.shard, scope, has_keys, session }
    }

    /// Answers [`Query::KeyTarget`](vatwork_types::inspect::Query::KeyTarget).
    pub(crate) fn find_key_target(
        &mut self,
        principal: Principal,
        session: SessionId,
        key: String,
    ) -> Option<ComponentId> {
        let session = self.find_session(session)?;
        let session_key = self.store.get(SessionKey(session))?.key.clone();
        parse_sessionless_key(&session_key).filter(|_| {
            self.get_key_status(principal, &session_key, Some(key)) == KeyStatus::Stored
        })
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
        let (sender, claim) =
            (self.get_sender(session), self.create_claim(session, &key, self.now.unix_us));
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

    fn create_claim(&mut self, holder: HolderId, key: &str, unix_time_us: u64) -> KeyClaim {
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
