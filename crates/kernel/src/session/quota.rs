//! Charges each session, and the client that opened it, for what it stores or makes others store.
//! See `journal/design/session-quotas.md`.
//!
//! A session's usage is computed from counts that its rows keep anyway. Only a large result adds a
//! write, and the client's account follows the usage in steps of [`ACCOUNT_STEP_BYTES`].

use vatwork_types::{ClientId, session::CommandId};

use crate::{
    Kernel,
    identity::HolderId,
    quota::{IMPORT_BYTES, RESULT_BYTES, get_excess_result_bytes},
    storage::{
        rows::{ClientAccount, CommandResult, Garbage, SessionDetails, Subscription},
        schema::{ClientAccountKey, SessionDetailsKey, SessionKey, UsageKey},
    },
    transaction::check_limit,
};

/// The charge for a session's own rows, apart from the three copies of its key.
const SESSION_BYTES: u64 = 1024;
const ACCOUNT_STEP_BYTES: u64 = 16 << 10;
/// The multiple of a client's quota up to which the outcomes of its pending calls are stored even if
/// a disk is short of space.
const OUTCOME_LIMIT_FACTOR: u64 = 2;
/// The same for the refusals of its numbered commands.
const REFUSAL_LIMIT_FACTOR: u64 = 3;

/// However full the disks are, they lower no client's quota below this.
const MIN_DISK_QUOTA_BYTES: u64 = 16 << 30;

/// In bytes.
#[derive(Clone, Copy, Default)]
pub struct SessionUsage {
    pub total: u64,
    /// The total of all of the client's sessions in this shard.
    pub client_total: u64,
}

pub enum QuotaVerdict {
    Admit,
    Refuse(String),
    /// The refusal itself must not be stored.
    RefuseUnstored(String),
}

/// Like a component, a client can fill a part of the space that remains, so its keys limit its call
/// rate only where the disks would.
fn compute_client_quota(configured_bytes: u64, disk_quota_bytes: u64) -> u64 {
    configured_bytes.min(disk_quota_bytes.max(MIN_DISK_QUOTA_BYTES))
}

impl Kernel {
    pub(super) fn check_session_count(&mut self, client: ClientId) -> Result<(), String> {
        let account = self.get_account(client);
        let limit = self.config.max_client_session_count;
        check_limit("client_session_count", account.session_count + 1, limit)
    }

    fn get_client_quota(&self) -> u64 {
        compute_client_quota(self.config.client_quota_bytes, self.get_majority_disk_quota())
    }

    fn check_client_quota(&self, client_bytes: u64) -> Result<(), String> {
        match self.get_client_quota() {
            quota_bytes if client_bytes > quota_bytes => Err(format!(
                "the token's sessions in shard={} store client_bytes={client_bytes}, which exceeds \
                 client_quota_bytes={quota_bytes}; see `vatwork session list`",
                self.shard
            )),
            _ => Ok(()),
        }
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

    /// Decides about a new command that can make the session grow.
    pub(super) fn judge_command(&mut self, session: HolderId, id: &CommandId) -> QuotaVerdict {
        let client = self.get_session_details(session).client;
        if self.get_account(client).byte_count <= self.get_client_quota() {
            return QuotaVerdict::Admit;
        }
        let client_bytes = self.update_account(session).client_total;
        // Stored refusals of keys would keep the client above its quota.
        let can_store_refusal = matches!(id, CommandId::Sequence(_))
            && client_bytes / REFUSAL_LIMIT_FACTOR <= self.get_client_quota();
        match self.check_client_quota(client_bytes) {
            Ok(()) => QuotaVerdict::Admit,
            Err(message) if can_store_refusal => QuotaVerdict::Refuse(message),
            Err(message) => QuotaVerdict::RefuseUnstored(message),
        }
    }

    /// Whether a pending command can store an outcome of `outcome_bytes`. A watch can be repeated
    /// later, but a call has had its effect, so its outcome is stored above the quota too, until the
    /// client stores as much as is still available on the fullest disk. Unlike a delivery, an outcome
    /// cannot wait for the disks of a minority.
    pub(super) fn check_outcome_quota(
        &mut self,
        session: HolderId,
        outcome_bytes: u64,
        subscription: Subscription,
    ) -> Result<(), String> {
        if outcome_bytes <= RESULT_BYTES {
            return Ok(());
        }
        let usage = self.update_account(session);
        match self.is_call(subscription) {
            true if usage.client_total <= self.disk_limits.get_min_available_bytes() => Ok(()),
            true if usage.client_total / OUTCOME_LIMIT_FACTOR <= self.get_client_quota() => Ok(()),
            _ => self.check_client_quota(usage.client_total).and(self.check_session_quota(session)),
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
            .map_or((0, 0), |usage| (usage.live.imports, usage.queued_bytes));
        let Some(row) = self.store.get(SessionKey(session)) else {
            return SessionUsage { total: queued_bytes, ..SessionUsage::default() };
        };
        let row_bytes = SESSION_BYTES + 3 * row.key.len() as u64 + RESULT_BYTES * row.result_count;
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
        *queued_bytes = queued_bytes.saturating_add_signed(delta_bytes);
        if *queued_bytes > 0 || self.store.get(SessionKey(session)).is_some() {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_disk_holds_a_day_of_keys_at_full_rate_and_a_full_one_keeps_the_minimum() {
        let day_of_keys_bytes = 15_000 * 86_400 * RESULT_BYTES;
        assert!(compute_client_quota(u64::MAX, 1 << 40) > day_of_keys_bytes);
        assert_eq!(compute_client_quota(u64::MAX, 0), MIN_DISK_QUOTA_BYTES);
        assert_eq!(compute_client_quota(1 << 20, 1 << 40), 1 << 20);
    }
}
