//! The trace ID of each keyed submission to a cached target, which tells its resend from a new request once that target
//! is stale. See `journal/design/cost-of-a-key.md`.
//!
//! Invariant: while the result exists, its trace ID is in `cached_traces` or in its expiry alarm, and not in both.
//!
//! The row moves into the alarm when a sessionless request completes. That is normally in the batch that has inserted it,
//! so it is never written.

use vatwork_types::{
    TraceId,
    session::{CommandId, is_sessionless_key},
};

use super::claims::find_repeatable_key;
use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        rows::Alarm,
        schema::{CachedTraceKey, ResultKey},
    },
};

impl Kernel {
    pub(super) fn find_cached_trace(&mut self, session: HolderId, key: &str) -> Option<TraceId> {
        let result = self.store.get(ResultKey(session, CommandId::Key(key.to_owned())))?;
        match result.alarm.and_then(|alarm| self.find_alarm(session, alarm)) {
            Some(&Alarm::ExpireTracedResult(_, trace)) => Some(trace),
            _ => self.store.get(CachedTraceKey(session, key.to_owned())).copied(),
        }
    }

    /// For the completed command `id`. Other sessions rarely have a trace ID, so their lookup would cost a read.
    pub(super) fn create_expiry_alarm(&mut self, session: HolderId, id: &CommandId) -> Alarm {
        if let Some(key) = find_repeatable_key(id)
            && is_sessionless_key(&self.get_session(session).key)
            && let row_key = CachedTraceKey(session, key.to_owned())
            && let Some(trace) = self.store.remove(row_key.clone())
        {
            return Alarm::ExpireTracedResult(row_key.1, trace);
        }
        Alarm::ExpireResult(id.clone())
    }

    /// The alarm has fired. `trace` returns to its row, because a raised retention keeps the result.
    pub(crate) fn expire_traced_result(&mut self, session: HolderId, key: String, trace: TraceId) {
        let id = CommandId::Key(key.clone());
        if self.store.get(ResultKey(session, id.clone())).is_some() {
            self.store.insert(CachedTraceKey(session, key), trace);
        }
        self.expire_result(session, id);
    }
}
