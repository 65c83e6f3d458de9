//! Idempotency keys at their target. See `journal/design/keys-at-their-target.md`.
//!
//! A session stores the result of each key and answers its own repeats. This module stops those that
//! come through another session. Each keyed message has a [`KeyClaim`], and the target's shard stores a
//! [`UsedKey`] in the commit that queues the message.
//!
//! Invariant: within a key's retention, at most one message with that key reaches an inbox of one
//! scope, for each client and namespace. A *scope* is a component and the later deployments of its
//! name. The *namespace* is the session's key, or empty for a session that has none.
//!
//! For example, a process pays with the key `invoice-17` from a session in shard 1, and crashes. Its
//! successor opens a session in shard 2, which has no such result, and sends the payment again. The
//! bank's shard finds the row of the first claim, and answers with an [`Item::KeyRefusal`] that names
//! the first session. The second one frees its pending result, and reports a `Conflict`.
//!
//! The session has acknowledged a message that arrives from another shard, a promise or a move. So the target refuses
//! it only as a repeat: [`expiry`] and [`quota`] apply their limits before the acknowledgement.

pub mod expiry;
mod inheritance;
mod quota;
mod spawn_keys;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vatwork_types::{
    ClientId, ComponentId, SessionId, ShardId,
    keys::{KeyHash, KeyRecord, UsedKey},
    session::format_sessionless_key,
};

use crate::{
    Kernel,
    channels::frame::Item,
    delivery::{dead_letters::describe_reason, routing::create_failure},
    identity::{HolderId, Message},
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    session::claims::compute_origin,
    storage::{
        KeyRange,
        rows::{Alarm, AlarmHandle},
        schema::{KeyHorizonKey, KeyScopeKey, UnsentClaimKey, UsedKeyKey},
    },
};

/// The least retention for other sessions. It starts when the message arrives, so it has to cover
/// the time until the outcome too.
const MIN_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// How long a row outlasts its retention at least, for repeats that have yet to reach their session then.
const EXPIRY_MARGIN: Duration = Duration::from_secs(3600);
/// Owns the alarms that remove the rows.
pub const ALARM_HOLDER: HolderId = HolderId::KERNEL_SESSION;
const KEY_TASK: Task = Task::for_shard(TaskKind::Keys, WorkClass::Foreground);
/// Stored dead letters are recognized by this text, so it must never change.
const REPEAT_CAUSE: &str =
    "the target may have received an earlier message with its idempotency key";

#[derive(Default)]
pub struct Keys {
    surveys: expiry::Surveys,
    exceeded_quotas: quota::ExceededQuotas,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum KeySignal {
    /// Requests a `ClaimPage` with the first rows of `unsent_claims` in this range.
    ClaimQuery(expiry::SurveyId, KeyRange),
    ClaimPage(expiry::ClaimPage),
    /// Requests a `Quota`.
    QuotaQuery(ClientId),
    /// The quota in bytes, if the client's keys and sessions in the sender exceed it.
    Quota(ClientId, Option<u64>),
}

/// What a keyed message carries to its target's shard.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyClaim {
    pub hash: KeyHash,
    /// The row to store. Its `unix_time_us` is that of the submission, or 0 if its first attempt may have any age.
    pub key: UsedKey,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StoredKey {
    pub key: UsedKey,
    /// Removes this row.
    alarm: AlarmHandle,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum KeyRefusal {
    /// This session has sent a message with the key. See [`UsedKey::origin`].
    Used { session: SessionId, origin: u64 },
    /// The shard has removed a row whose retention included the submission's time.
    TooOld,
    /// The client's keys and sessions in the target's shard exceed this many bytes.
    QuotaExceeded(u64),
    /// A terminated component stores no row that could lead to a sessionless request's rejection. So the request must
    /// use the session in the component's home, which is this shard.
    Terminated(ShardId),
}

impl KeyRefusal {
    pub fn describe_cause(self) -> String {
        match self {
            Self::QuotaExceeded(quota_bytes) => format!(
                "the token's idempotency keys and sessions in the target's shard exceed \
                 client_quota_bytes={quota_bytes}; a key stays there for at least 25 hours, so call \
                 without a key or raise the quota"
            ),
            Self::Terminated(home) => format!("the request must be repeated in shard={home}"),
            Self::Used { .. } | Self::TooOld => REPEAT_CAUSE.into(),
        }
    }
}

/// Whether `cause` is that of the dead letter of a message whose key its target had already received.
pub fn is_repeat_cause(cause: &str) -> bool {
    cause == describe_reason(&create_failure(REPEAT_CAUSE).reason)
}

fn get_retention(key: &UsedKey) -> Duration {
    Duration::from_secs(key.retention_s.into()).max(MIN_RETENTION)
}

impl Kernel {
    /// Says whether the key of `claim` has run on `component`, of this shard. It precedes every other refusal.
    fn check_key(
        &mut self,
        component: ComponentId,
        KeyClaim { hash, key }: KeyClaim,
    ) -> Result<(), KeyRefusal> {
        let shard = key.session.shard;
        match self.find_used_key(component, hash) {
            // A session that has lost its result in any other way than by expiry must not run it again.
            Some(stored)
                if stored.origin != key.origin
                    || key.unix_time_us <= stored.add_duration_s(stored.retention_s.into()) =>
            {
                Err(KeyRefusal::Used { session: stored.session, origin: stored.origin })
            }
            None if shard != component.shard
                && !self.accepts_keys(component)
                && key.origin == compute_origin(shard, &format_sessionless_key(component)) =>
            {
                Err(KeyRefusal::Terminated(component.shard))
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::check_key`], for a message that is not acknowledged yet, and so may be refused for its age.
    pub(crate) fn check_new_key(
        &mut self,
        component: ComponentId,
        claim: KeyClaim,
        submission_time_us: u64,
    ) -> Result<(), KeyRefusal> {
        self.check_key(component, claim)?;
        let is_too_old = submission_time_us < self.get_key_horizon_us()
            && self.find_used_key(component, claim.hash).is_none();
        if is_too_old { Err(KeyRefusal::TooOld) } else { Ok(()) }
    }

    /// The keys of a terminated component no longer change, so its successor can copy them.
    pub(crate) fn accepts_keys(&mut self, component: ComponentId) -> bool {
        self.store.get_live_incarnation(self.get_holder_id(component)).is_some()
    }

    /// Stores `claim` for a message that is sure to be queued for `component`, of this shard.
    pub(crate) fn claim_key(&mut self, component: ComponentId, KeyClaim { hash, key }: KeyClaim) {
        if self.accepts_keys(component) {
            let scope = self.get_key_scope(component);
            let key = UsedKey { unix_time_us: self.now.unix_us, ..key };
            self.store_key(scope, hash, key, get_retention(&key) + EXPIRY_MARGIN);
            self.report_exceeded_key_quota(key.session.shard, key.client);
        }
    }

    pub(crate) fn find_used_key(
        &mut self,
        component: ComponentId,
        hash: KeyHash,
    ) -> Option<UsedKey> {
        let scope = self.get_key_scope(component);
        self.store.get(UsedKeyKey(scope, hash)).map(|stored| stored.key)
    }

    /// Restarts the retention of a key that the session of `claim` has used.
    fn renew_key(&mut self, component: ComponentId, KeyClaim { hash, key }: KeyClaim) {
        if let Some(stored) =
            self.find_used_key(component, hash).filter(|stored| stored.origin == key.origin)
        {
            let scope = self.get_key_scope(component);
            let key = UsedKey { unix_time_us: self.now.unix_us, ..stored };
            self.store_key(scope, hash, key, get_retention(&key) + EXPIRY_MARGIN);
        }
    }

    pub(crate) fn get_key_scope(&mut self, component: ComponentId) -> ComponentId {
        self.store.get(KeyScopeKey(self.get_holder_id(component))).copied().unwrap_or(component)
    }

    /// The bound limits the effect of a leader whose clock was ahead.
    fn get_key_horizon_us(&mut self) -> u64 {
        let max_time_us = self.now.unix_us.saturating_sub(EXPIRY_MARGIN.as_micros() as u64);
        self.store.get(KeyHorizonKey(())).map_or(0, |time_us| max_time_us.min(*time_us))
    }

    fn raise_key_horizon(&mut self, time_us: u64) {
        if time_us > self.store.get(KeyHorizonKey(())).copied().unwrap_or(0) {
            *self.store.get_slot(KeyHorizonKey(())) = Some(time_us);
        }
    }

    fn store_key(&mut self, scope: ComponentId, hash: KeyHash, key: UsedKey, lifetime: Duration) {
        self.copy_new_key(scope, KeyRecord { hash, key, lifetime_us: lifetime.as_micros() as u64 });
        let alarm = self.schedule_alarm(ALARM_HOLDER, lifetime, Alarm::RemoveUsedKey(scope, hash));
        let slot = self.store.get_slot(UsedKeyKey(scope, hash));
        match slot.replace(StoredKey { key, alarm }) {
            Some(previous) => self.cancel_alarm(ALARM_HOLDER, previous.alarm),
            None => self.adjust_key_count(key.client, 1),
        }
    }

    fn send_key_signal(&mut self, peer: ShardId, signal: KeySignal) {
        self.send_item(peer, Item::Keys(Box::new(signal)));
    }

    pub(crate) fn receive_key_signal(&mut self, peer: ShardId, signal: KeySignal) {
        match signal {
            KeySignal::ClaimQuery(survey, range) => self.answer_claim_query(peer, survey, range),
            KeySignal::ClaimPage(page) => self.receive_claim_page(peer, page),
            KeySignal::QuotaQuery(client) => self.send_key_quota(peer, client),
            KeySignal::Quota(client, bytes) => self.receive_key_quota(peer, client, bytes),
        }
    }

    pub(crate) fn run_key_step(&mut self) -> TaskState {
        let query_time = self.query_exceeded_quotas();
        match self.survey_local_claims() {
            true => TaskState::Ready,
            false => TaskState::from_deadline(query_time),
        }
    }

    /// Keeps `claim` until the target of `message`, which has a `reply`, is an object.
    pub(crate) fn attach_claim(&mut self, message: &Message, claim: KeyClaim) {
        let reply = message.reply.expect("a keyed message in transit has a reply or a receipt");
        self.store.insert(UnsentClaimKey(reply.promise), claim);
    }

    pub(crate) fn take_claim(&mut self, message: &Message) -> Option<KeyClaim> {
        let reply = message.reply.filter(|_| message.sender.holder.is_session())?;
        self.store.remove(UnsentClaimKey(reply.promise))
    }

    /// Like [`Self::receive_message`]. `message` has a `reply`, and its target has a component. A barrier only renews
    /// its claim.
    pub(crate) fn receive_keyed_message(&mut self, mut message: Box<Message>, claim: KeyClaim) {
        let component = message.target.get_component().expect("the target is an object");
        if message.is_barrier() {
            self.renew_key(component, claim);
            return self.fulfill_barrier(&message);
        }
        let Err(refusal) = self.check_key(component, claim) else {
            self.claim_key(component, claim);
            return self.receive_message(message);
        };
        // The receipt of a one-way message to an unsettled promise has been answered already.
        let needs_dead_letter = message.forward_count > 0 && message.is_one_way();
        let promise = message.reply.take().expect("a keyed message has a reply").promise;
        match promise.shard == self.shard {
            true => self.refuse_keyed_command(promise, refusal),
            false => self.send_item(promise.shard, Item::KeyRefusal(promise, refusal)),
        }
        match needs_dead_letter {
            true => self.return_to_sender(message, create_failure(&refusal.describe_cause())),
            false => self.release_message(&message),
        }
    }
}
