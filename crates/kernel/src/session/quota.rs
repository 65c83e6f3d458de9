//! Charges each session, and the client that opened it, for what it stores or makes others store.
//! See `journal/session-quotas.md`.
//!
//! A session's usage is computed from counts that its rows keep anyway. Only a large result adds a
//! write, and the client's account follows the usage in steps of [`ACCOUNT_STEP_BYTES`].

use std::time::Duration;

use vatwork_types::{ClientId, session::CommandId};

use crate::{
    Kernel,
    identity::HolderId,
    quota::{IMPORT_BYTES, RESULT_BYTES, get_excess_result_bytes},
    storage::{
        rows::{ClientAccount, CommandResult, SessionDetails},
        schema::{ClientAccountKey, SessionDetailsKey, SessionKey, UsageKey},
    },
    transaction::check_limit,
};

/// The charge for a session's own rows, apart from the three copies of its key.
const SESSION_BYTES: u64 = 1024;
const ACCOUNT_STEP_BYTES: u64 = 16 << 10;
const RESULTS_PER_STEP: u64 = ACCOUNT_STEP_BYTES / RESULT_BYTES;
/// How long commands wait for discards before an excess over the session's quota is an error.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);
/// At this multiple of a client's quota, not even refusals and the outcomes of calls are stored.
const HARD_LIMIT_FACTOR: u64 = 2;

/// In bytes.
#[derive(Clone, Copy, Default)]
pub struct SessionUsage {
    /// Its numbered results and its names, which the client can free at any time.
    pub releasable: u64,
    pub total: u64,
    /// The total of all of the client's sessions in this shard.
    pub client_total: u64,
}

pub enum QuotaVerdict {
    Admit,
    /// Nothing is stored, and the client resends.
    Wait,
    Refuse(String),
}

impl Kernel {
    pub(super) fn check_session_count(&mut self, client: ClientId) -> Result<(), String> {
        let account = self.store.get(ClientAccountKey(client)).copied().unwrap_or_default();
        let limit = self.config.max_client_session_count;
        check_limit("client_session_count", account.session_count + 1, limit)
    }

    fn check_client_quota(&self, client_bytes: u64) -> Result<(), String> {
        match self.config.client_quota_bytes {
            quota_bytes if client_bytes > quota_bytes => Err(format!(
                "the token's sessions in shard={} store client_bytes={client_bytes}, which exceeds \
                 client_quota_bytes={quota_bytes}; see `vatwork session list`",
                self.shard
            )),
            _ => Ok(()),
        }
    }

    fn check_session_quota(
        &self,
        SessionUsage { releasable, .. }: SessionUsage,
    ) -> Result<(), String> {
        match self.config.session_quota_bytes {
            quota_bytes if releasable > quota_bytes => Err(format!(
                "session_bytes={releasable} exceeds session_quota_bytes={quota_bytes}; discard \
                 results and release references"
            )),
            _ => Ok(()),
        }
    }

    fn exceeds_hard_limit(&self, usage: SessionUsage) -> bool {
        usage.client_total / HARD_LIMIT_FACTOR > self.config.client_quota_bytes
    }

    /// Decides about a new command that can make the session grow.
    pub(super) fn judge_command(&mut self, session: HolderId, id: &CommandId) -> QuotaVerdict {
        let (usage, now) = (self.update_account(session), self.now.monotonic);
        let is_numbered = matches!(id, CommandId::Sequence(_));
        match self.check_client_quota(usage.client_total) {
            // The refusal of a numbered command is a stored result too.
            Err(_) if is_numbered && self.exceeds_hard_limit(usage) => return QuotaVerdict::Wait,
            Err(message) => return QuotaVerdict::Refuse(message),
            Ok(()) if !is_numbered => return QuotaVerdict::Admit,
            Ok(()) => {}
        }
        let result = self.check_session_quota(usage);
        let excess_time = &mut self.sessions.get_activity(session).excess_time;
        let Err(message) = result else {
            *excess_time = None;
            return QuotaVerdict::Admit;
        };
        match now < *excess_time.get_or_insert(now) + DISCARD_TIMEOUT {
            true => QuotaVerdict::Wait,
            false => QuotaVerdict::Refuse(message),
        }
    }

    /// Whether a pending command can store an outcome of `outcome_bytes`. A watch can be repeated
    /// later, but a call has had its effect, so its outcome is kept up to the hard limit.
    pub(super) fn check_outcome_quota(
        &mut self,
        session: HolderId,
        id: &CommandId,
        outcome_bytes: u64,
        is_call: bool,
    ) -> Result<(), String> {
        if outcome_bytes <= RESULT_BYTES {
            return Ok(());
        }
        let usage = self.update_account(session);
        if is_call && !self.exceeds_hard_limit(usage) {
            return Ok(());
        }
        self.check_client_quota(usage.client_total)?;
        if matches!(id, CommandId::Key(_)) { Ok(()) } else { self.check_session_quota(usage) }
    }

    /// Counts a result in with a `sign` of 1, and out with -1. Results of format version 1 were
    /// never counted in, so the sums stop at 0.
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
            let sum = match id {
                CommandId::Sequence(_) => &mut details.numbered_bytes,
                CommandId::Key(_) => &mut details.keyed_bytes,
            };
            *sum = sum.saturating_add_signed(sign * bytes as i64);
        }
        // The number of results is part of the usage too.
        if bytes > 0 || self.get_session(session).result_count.is_multiple_of(RESULTS_PER_STEP) {
            self.update_account(session);
        }
    }

    /// A closed session is charged only for its messages.
    pub(super) fn measure_session(&mut self, session: HolderId) -> SessionUsage {
        let (import_count, queued_bytes) = (self.store.get(UsageKey(session)))
            .map_or((0, 0), |usage| (usage.live.imports, usage.queued_bytes));
        let Some(row) = self.store.get(SessionKey(session)) else {
            return SessionUsage { total: queued_bytes, ..SessionUsage::default() };
        };
        let row_bytes = SESSION_BYTES + 3 * row.key.len() as u64 + RESULT_BYTES * row.result_count;
        let (numbered_bytes, keyed_bytes) = (self.store.get(SessionDetailsKey(session)))
            .map_or((0, 0), |details| (details.numbered_bytes, details.keyed_bytes));
        let releasable = numbered_bytes + IMPORT_BYTES * import_count;
        let total = releasable + row_bytes + keyed_bytes + queued_bytes;
        SessionUsage { releasable, total, client_total: total }
    }

    pub(super) fn update_account(&mut self, session: HolderId) -> SessionUsage {
        let usage = self.measure_session(session);
        let Some(&SessionDetails { client, charged_bytes, .. }) =
            self.store.get(SessionDetailsKey(session))
        else {
            return usage;
        };
        let account = self.store.get(ClientAccountKey(client)).expect("session has an account");
        let client_total = account.byte_count - charged_bytes + usage.total;
        if charged_bytes.abs_diff(usage.total) >= ACCOUNT_STEP_BYTES {
            self.get_session_details_mut(session).charged_bytes = usage.total;
            self.get_account_mut(client).byte_count = client_total;
        }
        SessionUsage { client_total, ..usage }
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
        *queued_bytes = queued_bytes.saturating_add_signed(delta_bytes);
        if *queued_bytes > 0 || self.store.get(SessionKey(session)).is_some() {
            self.update_account(session);
            return;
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
