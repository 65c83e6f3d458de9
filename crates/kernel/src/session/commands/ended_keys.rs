//! Answers the stored idempotency keys of a session whose ID is otherwise refused.

use vatwork_types::{
    SessionId,
    request::{Principal, RequestError},
    session::{CommandId, RequestOptions, SessionOperation},
};

use crate::{
    Kernel,
    identity::HolderId,
    session::RequestContext,
    storage::{
        rows::CommandState,
        schema::{ResultKey, SessionDetailsKey},
    },
};

impl Kernel {
    /// Admits nothing: every operation but the repetition or fetch of a stored key is refused.
    pub(in crate::session) fn repeat_ended_result(
        &mut self,
        RequestContext { reply_to, principal, .. }: RequestContext,
        session_id: SessionId,
        options: RequestOptions,
        operation: SessionOperation,
    ) -> Result<(), RequestError> {
        let refusal = RequestError::UnknownSession { session: session_id };
        let (SessionOperation::Submit { id, .. } | SessionOperation::Fetch(id)) = &operation else {
            return Err(refusal);
        };
        let session = self.find_key_holder(principal, session_id, id).ok_or(refusal)?;
        if let SessionOperation::Submit { trace, command, .. } = &operation {
            let fingerprint = self.compute_fingerprint(session, id, command, *trace);
            self.check_key_expiry(session, id, fingerprint, options)?;
            self.is_resend(session, id, None, fingerprint)?;
        }
        self.fetch_result(reply_to, session, id.clone(), options.fingerprint)
    }

    /// The session of `principal`'s client, if it has admitted a command under the key `id`.
    fn find_key_holder(
        &mut self,
        principal: Principal,
        session_id: SessionId,
        id: &CommandId,
    ) -> Option<HolderId> {
        self.sessions.tokens.check_token(principal.token).ok()?;
        let session = self.find_session(session_id)?;
        let details = self.store.get(SessionDetailsKey(session))?;
        if details.client != principal.client || !matches!(id, CommandId::Key(_)) {
            return None;
        }
        // A restored session ends at its next check, which would refuse a request that is waiting.
        if !details.has_ended && !self.is_session_live(session) {
            self.end_session(session);
            self.find_session(session_id)?;
        }
        let result = self.store.get(ResultKey(session, id.clone()))?;
        (!matches!(result.state, CommandState::Invalid(_))).then_some(session)
    }
}
