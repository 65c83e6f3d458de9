//! Describes sessions to operators.

use vatwork_types::{SessionId, inspect::SessionSummary, session::SINGLE_USE_KEY_PREFIX};

use crate::{
    Kernel,
    storage::{rows::Session, schema::SessionKey},
};

impl Kernel {
    pub(crate) fn list_sessions(
        &mut self,
        after: Option<SessionId>,
        limit: u32,
    ) -> Vec<SessionSummary> {
        let after = after.map(|id| SessionKey(id.into()));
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
}
