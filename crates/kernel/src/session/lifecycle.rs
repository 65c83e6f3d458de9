//! Opens, ends and closes sessions.
//!
//! A session *ends* when its tokens are revoked, a request closes it, or its shard is restored or
//! recovered by force. Its ID is then refused for ever. Its rows stay while it has idempotency keys,
//! and opening it by its key continues them under a new ID. *Closing* frees the rows.

use std::{collections::BTreeMap, time::Duration};

use vatwork_abi::limits::MAX_KEY_BYTES;
use vatwork_types::{
    ClientId, ProcessId, SessionId,
    overload::Cause,
    request::{Principal, RequestError, Response},
    session::{CommandId, OpenOptions, SINGLE_USE_KEY_PREFIX, is_sessionless_key},
};

use super::{RequestContext, create_invalid_error};
use crate::{
    Kernel,
    backup::get_stand_in_token,
    identity::HolderId,
    storage::{
        KeyRange,
        rows::{Alarm, CommandResult, CommandState, Session, SessionDetails, Usage},
        schema::{
            AutomaticCleanupKey, ClaimingSessionKey, ClientSessionKey, ClosingSessionKey,
            EndedAliasesKey, ExpiredKey, ForcedCloseKey, MinExpiryTimeKey, ResultKey,
            SessionAliasKey, SessionDetailsKey, SessionIndexKey, SessionKey, SessionOpenersKey,
            UsageKey,
        },
    },
    transaction::check_limit,
};

/// The least idle timeout while a request waits for a result. Clients repeat it every 5 minutes.
const WAITING_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_ENDED_ALIAS_COUNT: usize = 256;
const MAX_OPENER_COUNT: usize = 64;
const KEY_PAGE_ROW_COUNT: usize = 64;
const PAGE_INTERVAL: Duration = Duration::from_millis(1);
const CLOSING_REFUSAL: RequestError = RequestError::from_overload(Cause::SessionStorage, 20);

pub struct SessionSettings {
    pub key: String,
    pub idle_timeout_s: u32,
    pub sheds_load: bool,
}

impl Kernel {
    pub(super) fn open_session(
        &mut self,
        RequestContext { principal, .. }: RequestContext,
        process: ProcessId,
        settings: SessionSettings,
        options: OpenOptions,
    ) -> Result<Response, RequestError> {
        check_limit("session_key_bytes", settings.key.len(), MAX_KEY_BYTES)
            .map_err(create_invalid_error)?;
        if settings.idle_timeout_s == 0 {
            return Err(create_invalid_error("idle_timeout_s=0 must be positive".to_owned()));
        }
        self.sessions.tokens.check_token(principal.token)?;
        let session = self.find_keyed_session(principal, &settings.key);
        // The release in progress would remove the names that the new process receives.
        if session.is_some_and(|session| self.release_closed_rows(session)) {
            return Err(CLOSING_REFUSAL);
        }
        if let Some(session) = session {
            self.check_opener(session, process, options.submission_time_us)?;
            self.adopt_settings(session, &settings)?;
        }
        let session =
            match session.and_then(|session| self.reopen_session(session, principal, process)) {
                Some(session) => session,
                None => self.create_session(principal, process, settings)?,
            };
        self.record_request(session, principal)?;
        self.record_opener(session, process);
        if self.get_session_details(session).owner == process {
            self.set_automatic_cleanup(session, options.has_automatic_cleanup);
        }
        Ok(self.describe_session(session))
    }

    /// Refuses a delayed copy of an open, if it would undo an operator's close.
    fn check_opener(
        &mut self,
        session: HolderId,
        process: ProcessId,
        submission_time_us: u64,
    ) -> Result<(), RequestError> {
        let close_time_us = self.store.get(ForcedCloseKey(session)).copied().unwrap_or(0);
        let is_delayed = (1..close_time_us).contains(&submission_time_us)
            || (self.store.get(SessionOpenersKey(session)))
                .is_some_and(|openers| openers.contains(&(process, true)));
        if !is_delayed || self.is_session_live(session) {
            return Ok(());
        }
        let message = format!(
            "an operator has closed session={} since this request was made; to continue it, make \
             a new one, which over gRPC needs a new random process",
            self.get_session_id(session)
        );
        Err(RequestError::Conflict { message })
    }

    fn record_opener(&mut self, session: HolderId, process: ProcessId) {
        if process == ProcessId::default() {
            return;
        }
        let openers = self.store.get_slot(SessionOpenersKey(session)).get_or_insert_default();
        openers.retain(|(opener, _)| *opener != process);
        openers.push((process, false));
        if openers.len() > MAX_OPENER_COUNT {
            openers.remove(0);
        }
    }

    pub(super) fn find_keyed_session(
        &mut self,
        principal: Principal,
        key: &str,
    ) -> Option<HolderId> {
        let store = &mut self.store;
        let stand_in = get_stand_in_token(principal.client);
        (store.get(SessionIndexKey(principal.token, key.to_owned())).copied())
            .or_else(|| store.get(ClientSessionKey(principal.client, key.to_owned())).copied())
            .or_else(|| store.get(SessionIndexKey(stand_in, key.to_owned())).copied())
    }

    /// Every opener gets at least the retention that it requests. An ended session also takes its
    /// `sheds_load`.
    fn adopt_settings(
        &mut self,
        session: HolderId,
        settings: &SessionSettings,
    ) -> Result<(), RequestError> {
        let is_live = self.is_session_live(session);
        // A node's open only joins such a session.
        if is_live && is_sessionless_key(&settings.key) {
            return Ok(());
        }
        if settings.idle_timeout_s > self.get_session(session).idle_timeout_s {
            check_limit("idle_timeout_s", settings.idle_timeout_s, self.config.max_idle_timeout_s)
                .map_err(create_invalid_error)?;
            self.raise_idle_timeout(session, settings.idle_timeout_s);
        }
        if !is_live {
            self.get_session_mut(session).sheds_load = settings.sheds_load;
        }
        Ok(())
    }

    /// `None` if the session had ended and has no keys left.
    fn reopen_session(
        &mut self,
        session: HolderId,
        principal: Principal,
        process: ProcessId,
    ) -> Option<HolderId> {
        self.assign_client(session, principal.client);
        if !self.is_session_live(session) {
            self.end_session(session);
            self.store.get(SessionKey(session))?;
            let id = self.names.allocate_holder(crate::identity::HolderKind::Session);
            self.store.insert(SessionAliasKey(id), session);
            let details = self.get_session_details_mut(session);
            let previous_id = std::mem::replace(&mut details.id, id);
            (details.has_ended, details.owner) = (false, process);
            details.tokens.clear();
            self.add_ended_alias(session, previous_id);
        } else if process == ProcessId::default()
            && self.get_session_details(session).owner != process
        {
            self.get_session_details_mut(session).owner = process;
            self.close_sequence_gaps(session);
        }
        Some(session)
    }

    fn create_session(
        &mut self,
        Principal { token, client, .. }: Principal,
        owner: ProcessId,
        SessionSettings { key, idle_timeout_s, sheds_load }: SessionSettings,
    ) -> Result<HolderId, RequestError> {
        check_limit("idle_timeout_s", idle_timeout_s, self.config.max_idle_timeout_s)
            .and_then(|()| self.check_session_count(client))
            .map_err(create_invalid_error)?;
        let session = self.names.allocate_holder(crate::identity::HolderKind::Session);
        let timeout = Duration::from_secs(idle_timeout_s.into());
        let alarm = self.schedule_alarm(session, timeout, Alarm::CheckIdleSession);
        self.store.insert(UsageKey(session), Usage::default());
        self.store.insert(ClientSessionKey(client, key.clone()), session);
        if is_sessionless_key(&key) {
            self.store.insert(ClaimingSessionKey(session), ());
        }
        let (next_sequence, result_count) = (1, 0);
        let row =
            Session { token, key, idle_timeout_s, sheds_load, next_sequence, result_count, alarm };
        self.store.insert(SessionKey(session), row);
        let details = SessionDetails { owner, ..SessionDetails::new(session, client, token) };
        self.add_to_account(session, details);
        Ok(session)
    }

    /// Gives a session of format version 1, which names only its token, its [`SessionDetails`].
    pub(super) fn assign_client(&mut self, session: HolderId, client: ClientId) {
        if self.store.get(SessionDetailsKey(session)).is_some() {
            return;
        }
        let Session { token, key, .. } = self.get_session(session);
        let (token, key) = (*token, key.clone());
        self.store.get_slot(ClientSessionKey(client, key)).get_or_insert(session);
        let details = SessionDetails::new(session, client, token);
        self.add_to_account(session, SessionDetails { indexed_token: Some(token), ..details });
    }

    /// Finds a session, ended or not, by its first, its current or a recent ID.
    pub(super) fn find_session(&mut self, id: SessionId) -> Option<HolderId> {
        if id.shard != self.shard {
            return None;
        }
        match self.store.get(SessionKey(HolderId::from_session(id))) {
            Some(_) => Some(HolderId::from_session(id)),
            None => self.store.get(SessionAliasKey(HolderId::from_session(id))).copied(),
        }
    }

    pub(super) fn get_session_id(&mut self, session: HolderId) -> SessionId {
        let details = self.store.get(SessionDetailsKey(session));
        details.map_or(session, |details| details.id).to_session(self.shard)
    }

    pub(super) fn is_session_live(&mut self, session: HolderId) -> bool {
        let details = self.store.get(SessionDetailsKey(session));
        let (id, has_ended) = details.map_or((session, false), |row| (row.id, row.has_ended));
        !has_ended && !self.is_restored_holder(id)
    }

    pub(super) fn authorize_session(
        &mut self,
        principal: Principal,
        id: SessionId,
    ) -> Result<HolderId, RequestError> {
        // Nearly every request comes from the token of the previous one.
        let is_repeated =
            self.store.get(SessionDetailsKey(HolderId::from_session(id))).is_some_and(|details| {
                details.id == HolderId::from_session(id)
                    && !details.has_ended
                    && details.tokens.last() == Some(&principal.token)
            });
        if is_repeated
            && id.shard == self.shard
            && !self.is_restored_holder(HolderId::from_session(id))
        {
            self.restart_idle_timeout(HolderId::from_session(id));
            return Ok(HolderId::from_session(id));
        }
        let session = self
            .find_session(id)
            .filter(|&session| self.get_session_id(session) == id && self.is_session_live(session))
            .ok_or(RequestError::UnknownSession { session: id })?;
        if self.get_session(session).token == principal.token {
            self.assign_client(session, principal.client);
        } else if (self.store.get(SessionDetailsKey(session)))
            .is_none_or(|details| details.client != principal.client)
        {
            let message = format!("session={id} belongs to the token of another client");
            return Err(RequestError::PermissionDenied { message });
        }
        self.record_request(session, principal).map(|()| session)
    }

    /// Restarts the idle timeout, and keeps the session until the token of `principal` is revoked.
    fn record_request(
        &mut self,
        session: HolderId,
        Principal { token, .. }: Principal,
    ) -> Result<(), RequestError> {
        if self.get_session_details(session).tokens.last() != Some(&token) {
            self.sessions.tokens.check_token(token)?;
            let tokens = &mut self.get_session_details_mut(session).tokens;
            tokens.retain(|other| *other != token);
            tokens.push(token);
            self.get_session_mut(session).token = token;
        }
        self.restart_idle_timeout(session);
        Ok(())
    }

    fn restart_idle_timeout(&mut self, session: HolderId) {
        let now_us = self.get_service_time_us();
        let activity = self.sessions.get_activity(session);
        (activity.last_request_us, activity.unexamined_results) = (now_us, None);
    }

    pub(crate) fn check_idle_session(&mut self, session: HolderId) {
        self.update_account(session);
        if !self.is_session_live(session) {
            return self.end_session(session);
        }
        let idle_timeout = self.get_idle_timeout(session);
        let activity = self.sessions.activities.get(&session);
        let is_waiting = activity.is_some_and(|activity| !activity.pending_replies.is_empty());
        let timeout = if is_waiting { idle_timeout.max(WAITING_TIMEOUT) } else { idle_timeout };
        match timeout.saturating_sub(self.get_idle_time(session)) {
            Duration::ZERO => self.close_unless_keys_remain(session),
            // The wait can end at any time, and `idle_timeout` applies from then on.
            remaining => self.schedule_idle_check(session, remaining.min(idle_timeout)),
        }
    }

    /// The service time since the session's last request to this leader, or since the leader took over.
    pub(super) fn get_idle_time(&self, session: HolderId) -> Duration {
        let request_us =
            self.sessions.activities.get(&session).map(|activity| activity.last_request_us);
        let start_us = request_us.unwrap_or_default().max(self.clock.get_takeover_us());
        Duration::from_micros(self.get_service_time_us().saturating_sub(start_us))
    }

    pub(super) fn get_idle_timeout(&mut self, session: HolderId) -> Duration {
        Duration::from_secs(self.get_session(session).idle_timeout_s.into())
    }

    fn schedule_idle_check(&mut self, session: HolderId, delay: Duration) {
        let alarm = self.schedule_alarm(session, delay, Alarm::CheckIdleSession);
        let previous_alarm = std::mem::replace(&mut self.get_session_mut(session).alarm, alarm);
        self.cancel_alarm(session, previous_alarm);
    }

    /// Examines one page of the keyed results, and leaves the rest to the next idle check.
    fn close_unless_keys_remain(&mut self, session: HolderId) {
        let mut range = (self.sessions.get_activity(session).unexamined_results.take())
            .unwrap_or_else(|| KeyRange::from_prefix::<ResultKey>((session, true)));
        let page = self.store.scan_bounded_page(&mut range, KEY_PAGE_ROW_COUNT);
        let retention = (page.into_iter())
            .filter_map(|(ResultKey(_, id), result)| {
                self.find_remaining_retention(session, &id, &result)
            })
            .max();
        if retention.is_none() {
            if range.is_empty() {
                return self.close_session(session);
            }
            self.sessions.get_activity(session).unexamined_results = Some(range);
        }
        // The check must follow the alarm of a result that is due at the same time.
        self.schedule_idle_check(session, retention.unwrap_or_default() + PAGE_INTERVAL);
    }

    /// A lower bound for a pending call. `None` if repeating the command has no second effect, or
    /// nobody can repeat it.
    fn find_remaining_retention(
        &mut self,
        session: HolderId,
        id: &CommandId,
        result: &CommandResult,
    ) -> Option<Duration> {
        if matches!(id, CommandId::Key(key) if key.starts_with(SINGLE_USE_KEY_PREFIX)) {
            return None;
        }
        if let CommandState::Pending(subscription) = result.state {
            return self.is_call(subscription).then(|| self.get_idle_timeout(session));
        }
        let (time_us, _) = result.alarm?;
        Some(Duration::from_micros(time_us.saturating_sub(self.get_service_time_us())))
    }

    pub(super) fn force_close(
        &mut self,
        principal: Principal,
        id: SessionId,
        discards_keys: bool,
    ) -> Result<Response, RequestError> {
        // An earlier ID must not reach the process that has opened the session since.
        let session = (self.find_session(id).filter(|&session| self.get_session_id(session) == id))
            .ok_or(RequestError::UnknownSession { session: id })?;
        let token = self.get_session(session).token;
        let action = format!("close session={id} of token={token} discards_keys={discards_keys}");
        self.push_admin_record(principal.token, action);
        for (_, is_closed) in self.store.get_mut(SessionOpenersKey(session)).into_iter().flatten() {
            *is_closed = true;
        }
        *self.store.get_slot(ForcedCloseKey(session)) = Some(self.now.unix_us);
        match discards_keys {
            true => self.close_session(session),
            false => self.end_session(session),
        }
        Ok(Response::Done)
    }

    pub(super) fn end_session(&mut self, session: HolderId) {
        let is_restored = self.is_restored_holder(session);
        let is_ending = match self.store.get_mut(SessionDetailsKey(session)) {
            Some(details) => !std::mem::replace(&mut details.has_ended, true),
            None if is_restored => !self.sessions.activities.contains_key(&session),
            // Its token was revoked in format version 1, so its client is unknown.
            None => return self.close_session(session),
        };
        if is_ending {
            self.fail_pending_replies(session);
            self.close_sequence_gaps(session);
            let sequences = 0..self.get_session(session).next_sequence;
            self.queue_discard(session, sequences);
        }
        self.close_unless_keys_remain(session);
        if self.release_closed_rows(session) {
            self.schedule_idle_check(session, PAGE_INTERVAL);
        }
    }

    pub(super) fn close_session(&mut self, session: HolderId) {
        self.fail_pending_replies(session);
        self.close_sequence_gaps(session);
        let row = self.store.remove(SessionKey(session)).expect("session is open");
        self.cancel_alarm(session, row.alarm);
        self.store.remove(ClosingSessionKey(session));
        self.store.remove(MinExpiryTimeKey(session));
        self.store.remove(SessionOpenersKey(session));
        self.store.remove(ForcedCloseKey(session));
        self.store.remove(AutomaticCleanupKey(session));
        self.store.remove(ClaimingSessionKey(session));
        self.remove_expired_keys(session, KeyRange::from_prefix::<ExpiredKey>(session));
        let details = self.store.get_mut(SessionDetailsKey(session)).map(|details| {
            details.has_ended = true;
            details.clone()
        });
        if let Some(token) = details.as_ref().map_or(Some(row.token), |row| row.indexed_token) {
            self.store.delete(SessionIndexKey(token, row.key.clone()));
        }
        if let Some(SessionDetails { id, client, .. }) = details {
            let ended_ids = self.store.remove(EndedAliasesKey(session)).unwrap_or_default();
            for alias in ended_ids.into_iter().chain([id]).filter(|alias| *alias != session) {
                self.store.delete(SessionAliasKey(alias));
            }
            let index_key = ClientSessionKey(client, row.key);
            if self.store.get(index_key.clone()) == Some(&session) {
                self.store.delete(index_key);
            }
        }
        let queued_bytes = self.store.get_usage(session).queued_bytes;
        self.sweep_holder(session);
        self.charge_session_messages(session, queued_bytes);
    }

    /// An HTTP caller can still ask for a stored key under `id`.
    fn add_ended_alias(&mut self, session: HolderId, id: HolderId) {
        if id == session {
            return;
        }
        let ended_ids = self.store.get_slot(EndedAliasesKey(session)).get_or_insert_default();
        ended_ids.push(id);
        if ended_ids.len() > MAX_ENDED_ALIAS_COUNT {
            let oldest_id = ended_ids.remove(0);
            self.store.delete(SessionAliasKey(oldest_id));
        }
    }

    fn fail_pending_replies(&mut self, session: HolderId) {
        let error = RequestError::UnknownSession { session: self.get_session_id(session) };
        let activity = self.sessions.activities.remove(&session).unwrap_or_default();
        // Sorting keeps the order of the responses deterministic.
        for pending in BTreeMap::from_iter(activity.pending_replies).into_values() {
            self.answer_pending_reply(pending, Response::Refused(error.clone()));
        }
    }
}
