//! Describes sessions to operators and nodes.

use vatwork_types::{
    SessionId,
    inspect::{KeyStatus, SessionSummary},
    request::Principal,
    session::{CommandId, SINGLE_USE_KEY_PREFIX},
};

use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        KeyRange,
        rows::{CommandState, Session},
        schema::{ClientAccountKey, ClientSessionKey, ResultKey, SessionIndexKey, SessionKey},
    },
};

const MAX_SCANNED_ROW_COUNT: usize = 4096;

impl Kernel {
    pub(crate) fn list_sessions(
        &mut self,
        after: Option<SessionId>,
        limit: u32,
    ) -> Vec<SessionSummary> {
        let after = after.map(|id| SessionKey(HolderId::from_session(id)));
        let page = self.read_page((), after, limit);
        let summarize_session = |(SessionKey(session), row): (_, Session)| {
            let usage = self.measure_session(session);
            SessionSummary {
                session: self.get_session_id(session),
                first_id: session.to_session(self.shard),
                token: row.token,
                key: row.key.trim_start_matches(SINGLE_USE_KEY_PREFIX).to_owned(),
                has_ended: !self.is_session_live(session),
                idle_s: self.get_idle_time(session).as_secs(),
                idle_timeout_s: row.idle_timeout_s,
                result_count: row.result_count,
                reference_count: self.store.get_usage(session).live.imports,
                byte_count: usage.total,
            }
        };
        page.into_iter().map(summarize_session).collect()
    }

    pub(crate) fn get_key_status(
        &mut self,
        principal: Principal,
        session_key: &str,
        key: Option<String>,
    ) -> KeyStatus {
        let Some(session) = self.find_keyed_session(principal, session_key) else {
            return match self.may_have_session(session_key) {
                true => KeyStatus::NoOwnSession,
                false => KeyStatus::NoSession,
            };
        };
        let result = key.and_then(|key| self.store.get(ResultKey(session, CommandId::Key(key))));
        match result.map(|result| &result.state) {
            None | Some(CommandState::Invalid(_)) => KeyStatus::NotStored,
            Some(_) => KeyStatus::Stored,
        }
    }

    /// `false` only if no client has a session with `session_key`.
    fn may_have_session(&mut self, session_key: &str) -> bool {
        let mut accounts = KeyRange::from_prefix::<ClientAccountKey>(());
        // A session of format version 1 has no account until its client is known.
        let mut old_sessions = KeyRange::from_prefix::<SessionIndexKey>(());
        let has_session = (self.store.scan_page(&mut accounts, MAX_SCANNED_ROW_COUNT).into_iter())
            .any(|(ClientAccountKey(client), _)| {
                self.store.get(ClientSessionKey(client, session_key.to_owned())).is_some()
            })
            || (self.store.scan_page(&mut old_sessions, MAX_SCANNED_ROW_COUNT).into_iter())
                .any(|(SessionIndexKey(_, key), _)| key == session_key);
        has_session || !accounts.is_empty() || !old_sessions.is_empty()
    }
}
