//! Charges each session, and the client that opened it, for what it stores or makes others store.
//! See `journal/design/session-quotas.md`.
//!
//! Invariant: a saved call is delivered, and its outcome is stored. A quota only refuses a new command, or delays a
//! delivery.
//!
//! A session's usage is computed from counts that its rows keep anyway. Only a large result adds a
//! write, and the client's account follows the usage in steps of [`ACCOUNT_STEP_BYTES`].

use vatwork_abi::Rejection;
use vatwork_types::{ClientId, TokenId, session::CommandId};

use crate::{
    Kernel,
    identity::{HolderId, Identity, PromiseId, Sender},
    promises::get_outcome_bytes,
    quota::{IMPORT_BYTES, RESULT_BYTES, ROW_BYTES, get_excess_result_bytes},
    storage::{
        rows::{ClientAccount, CommandResult, Event, Garbage, Lane, SessionDetails},
        schema::{ClientAccountKey, SessionDetailsKey, SessionKey, UsageKey},
    },
    transaction::{Transaction, check_limit},
};

/// The charge for a session's own rows, apart from the three copies of its key.
const SESSION_BYTES: u64 = 1024;
const ACCOUNT_STEP_BYTES: u64 = 16 << 10;

/// In bytes.
#[derive(Clone, Copy, Default)]
pub struct SessionUsage {
    pub total: u64,
    /// The total of all of the client's sessions in this shard.
    pub client_total: u64,
}

impl Kernel {
    pub(super) fn check_session_count(&mut self, client: ClientId) -> Result<(), String> {
        let account = self.get_account(client);
        let limit = self.config.max_client_session_count;
        check_limit("client_session_count", account.session_count + 1, limit)
    }

    fn get_client_quota(&self) -> u64 {
        self.config.client_quota_bytes.min(self.disk_limits.get_client_quota())
    }

    fn check_client_quota(&self, client_bytes: u64) -> Result<(), String> {
        match self.get_client_quota() {
            quota_bytes if client_bytes > quota_bytes => Err(format!(
                "the token's sessions in shard={} store client_bytes={client_bytes}, which exceeds \
                 client_quota_bytes={quota_bytes}; see `vatwork session list`, and \
                 `vatwork list --problems` for the dead letters of its messages",
                self.shard
            )),
            _ => Ok(()),
        }
    }

    /// The quota of `client`, if its sessions in this shard and `other_bytes` exceed that.
    pub(crate) fn find_exceeded_client_quota(
        &mut self,
        client: ClientId,
        other_bytes: u64,
    ) -> Option<u64> {
        let used_bytes = self.get_account(client).byte_count + other_bytes;
        Some(self.get_client_quota()).filter(|quota_bytes| used_bytes > *quota_bytes)
    }

    /// Counts only large results, so that ordinary keys and references never make a watch fail.
    fn check_session_quota(&mut self, session: HolderId) -> Result<(), String> {
        let details = self.store.get(SessionDetailsKey(session));
        let result_bytes = details.map_or(0, |details| details.result_bytes);
        match self.config.session_quota_bytes {
            quota_bytes if result_bytes > quota_bytes => Err(format!(
                "the session's result_bytes={result_bytes} exceeds \
                 session_quota_bytes={quota_bytes}; discard results"
            )),
            _ => Ok(()),
        }
    }

    /// For a new command that can make the session grow.
    pub(super) fn check_command_quota(&mut self, session: HolderId) -> Result<(), String> {
        let client = self.get_session_details(session).client;
        if self.get_account(client).byte_count <= self.get_client_quota() {
            return Ok(());
        }
        let client_bytes = self.update_account(session).client_total;
        self.check_client_quota(client_bytes)
    }

    /// For a pending watch that is about to store its outcome. It can be repeated later.
    pub(super) fn check_watch_quota(&mut self, session: HolderId) -> Result<(), String> {
        let client_bytes = self.update_account(session).client_total;
        self.check_client_quota(client_bytes).and(self.check_session_quota(session))
    }

    /// Whether `session` is open, and further outcomes of its client could fill a disk.
    pub(crate) fn exceeds_outcome_limit(&mut self, session: HolderId) -> bool {
        if self.store.get(SessionKey(session)).is_none() {
            return false;
        }
        let client = self.get_session_details(session).client;
        self.get_account(client).byte_count > self.disk_limits.get_outcome_limit()
    }

    /// Returns the session of this shard whose call is the head of `lane`, if the delivery gives it a large outcome above
    /// its client's outcome limit. `abort` is the delivery's own rejection. Only a call's first delivery can wait without
    /// a bound, because a later one would hold the events of other senders.
    pub(crate) fn find_full_session(
        &mut self,
        transaction: &Transaction,
        abort: Option<&Rejection<Identity>>,
        lane: Lane,
    ) -> Option<HolderId> {
        let (promise, result_bytes) = match abort {
            Some(rejection) => (None, get_outcome_bytes(&Err(rejection.clone()))),
            None => (transaction.iter_resolutions())
                .map(|(resolver, outcome)| (Some(resolver.promise), get_outcome_bytes(outcome)))
                .max_by_key(|(_, result_bytes)| *result_bytes)?,
        };
        if result_bytes as u64 <= RESULT_BYTES {
            return None;
        }
        let Event::Message(message) = self.store.peek_event(transaction.get_holder(), lane) else {
            return None;
        };
        let (sender, reply) = (message.sender, message.reply?);
        let session = self.find_local_sender(sender).filter(|holder| holder.is_session())?;
        (promise.is_none_or(|id| id == reply.promise) && self.exceeds_outcome_limit(session))
            .then_some(session)
    }

    /// The outcome of `promise` is stored at any usage, because its call has committed. If the client's outcomes
    /// could fill a disk, the deliveries that produce more of them wait.
    pub(super) fn throttle_large_outcomes(&mut self, session: HolderId, promise: PromiseId) {
        if self.update_account(session).client_total > self.disk_limits.get_outcome_limit()
            && let Some(origin) = self.store.get_promise(promise).find_origin(promise)
            && let Some(decider) = origin.decider
        {
            self.exhaust_result_credit(Sender::from_component(decider), self.get_sender(session));
        }
    }

    /// Counts a result in with a `sign` of 1, and out with -1. Results of format version 1 were
    /// never counted in, so the sum stops at 0.
    pub(super) fn charge_result(
        &mut self,
        session: HolderId,
        id: &CommandId,
        result: &CommandResult,
        sign: i64,
    ) {
        let bytes = get_excess_result_bytes(id, result);
        if bytes > 0
            && let Some(details) = self.store.get_mut(SessionDetailsKey(session))
        {
            details.result_bytes = details.result_bytes.saturating_add_signed(sign * bytes as i64);
            self.update_account(session);
        }
    }

    /// The session's number of results or of names has just changed by one, to `count`.
    pub(super) fn charge_count(&mut self, session: HolderId, count: u64) {
        if count.is_multiple_of(ACCOUNT_STEP_BYTES / RESULT_BYTES) {
            self.update_account(session);
        }
    }

    /// A closed session is charged only for its messages.
    pub(super) fn measure_session(&mut self, session: HolderId) -> SessionUsage {
        let (import_count, queued_bytes) = (self.store.get(UsageKey(session)))
            .map_or((0, 0), |usage| (usage.live.imports, usage.get_queued_bytes()));
        let Some(row) = self.store.get(SessionKey(session)) else {
            return SessionUsage { total: queued_bytes, ..SessionUsage::default() };
        };
        let row_bytes = SESSION_BYTES + 3 * row.key.len() as u64 + RESULT_BYTES * row.result_count;
        let row_bytes = row_bytes + ROW_BYTES * self.get_unheld_gap_count(session);
        let result_bytes =
            self.store.get(SessionDetailsKey(session)).map_or(0, |details| details.result_bytes);
        let total = row_bytes + result_bytes + IMPORT_BYTES * import_count + queued_bytes;
        SessionUsage { total, client_total: total }
    }

    pub(super) fn update_account(&mut self, session: HolderId) -> SessionUsage {
        let usage = self.measure_session(session);
        let Some(&SessionDetails { client, charged_bytes, .. }) =
            self.store.get(SessionDetailsKey(session))
        else {
            return usage;
        };
        let account = self.get_account(client);
        let client_total = account.byte_count - charged_bytes + usage.total;
        if charged_bytes.abs_diff(usage.total) >= ACCOUNT_STEP_BYTES {
            self.get_session_details_mut(session).charged_bytes = usage.total;
            self.get_account_mut(client).byte_count = client_total;
        }
        SessionUsage { client_total, ..usage }
    }

    fn get_account(&mut self, client: ClientId) -> ClientAccount {
        self.store.get(ClientAccountKey(client)).copied().unwrap_or_default()
    }

    fn get_account_mut(&mut self, client: ClientId) -> &mut ClientAccount {
        self.store.get_slot(ClientAccountKey(client)).get_or_insert_default()
    }

    pub(super) fn add_to_account(&mut self, session: HolderId, details: SessionDetails) {
        let charged_bytes = self.measure_session(session).total;
        let account = self.get_account_mut(details.client);
        account.session_count += 1;
        account.byte_count += charged_bytes;
        self.store.insert(SessionDetailsKey(session), SessionDetails { charged_bytes, ..details });
    }

    /// A shard has reported a change in the size of the session's undelivered messages. A closed
    /// session stays in its client's account until it has none.
    pub(crate) fn charge_session_messages(&mut self, session: HolderId, delta_bytes: i64) {
        let queued_bytes = &mut self.store.get_usage_mut(session).queued_bytes;
        *queued_bytes = queued_bytes.saturating_add(delta_bytes).max(0);
        let has_charges = *queued_bytes > 0;
        if let Some(client) = session.as_client()
            && has_charges
            && self.store.get(SessionDetailsKey(session)).is_none()
        {
            let details = SessionDetails::new(session, client, TokenId::NODE);
            return self.add_to_account(session, SessionDetails { has_ended: true, ..details });
        }
        if has_charges || self.store.get(SessionKey(session)).is_some() {
            self.update_account(session);
            return;
        }
        if delta_bytes < 0 {
            // The message may be about to become a dead letter, or to move to another queue.
            return self.queue_garbage(Garbage::Account(session));
        }
        self.store.delete(UsageKey(session));
        if let Some(details) = self.store.remove(SessionDetailsKey(session)) {
            let account = self.get_account_mut(details.client);
            account.session_count -= 1;
            account.byte_count -= details.charged_bytes;
            if account.session_count == 0 {
                self.store.delete(ClientAccountKey(details.client));
            }
        }
    }
}
