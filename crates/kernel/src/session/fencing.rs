//! Keeps a session's previous process from acting once another has taken over.
//! See `journal/design/session-fencing.md`.

use vatwork_types::{
    ProcessId,
    request::{RequestError, Response},
    session::{
        CommandId, MAX_TAKEOVER_SEQUENCE, RequestOptions, SINGLE_USE_KEY_PREFIX, SessionOperation,
        TAKEOVER_SEQUENCE_GAP,
    },
};

use super::create_invalid_error;
use crate::{
    Kernel, identity::HolderId, storage::schema::AutomaticCleanupKey, transaction::check_limit,
};

impl Kernel {
    /// A request without a `process` can come from any of the session's processes.
    pub(super) fn check_fence(
        &mut self,
        session: HolderId,
        process: ProcessId,
        operation: &SessionOperation,
    ) -> Result<(), RequestError> {
        let is_exempt = match process == ProcessId::default() {
            true => !operation.requires_owner(),
            false => matches!(operation, SessionOperation::TakeOver { .. }),
        };
        match is_exempt || self.get_session_details(session).owner == process {
            true => Ok(()),
            false => Err(RequestError::SessionFenced { session: self.get_session_id(session) }),
        }
    }

    pub(super) fn take_over_session(
        &mut self,
        session: HolderId,
        RequestOptions { process, has_automatic_cleanup, .. }: RequestOptions,
        previous_owner: ProcessId,
        skips_sequences: bool,
    ) -> Result<Response, RequestError> {
        if process == ProcessId::default() {
            return Err(create_invalid_error("take_over requires a process other than 0".into()));
        }
        if self.get_session_details(session).owner == previous_owner {
            let gap = if skips_sequences { TAKEOVER_SEQUENCE_GAP } else { 0 };
            let next_sequence = self.get_sequence_end(session) + gap;
            check_limit("next_sequence", next_sequence, MAX_TAKEOVER_SEQUENCE)
                .map_err(create_invalid_error)?;
            self.get_session_details_mut(session).owner = process;
            self.close_sequence_gaps(session);
            self.get_session_mut(session).next_sequence = next_sequence;
            let first_sequence = self.store.remove(AutomaticCleanupKey(session));
            if let Some(first_sequence) = first_sequence.filter(|_| has_automatic_cleanup) {
                self.queue_discard(session, first_sequence..next_sequence);
            }
            self.set_automatic_cleanup(session, has_automatic_cleanup);
        }
        Ok(self.describe_session(session))
    }

    /// The answer to a request that waits for the result of `id` when that is discarded. A number from
    /// before the owner's first one belongs to a process that the owner has fenced.
    pub(super) fn create_discard_error(
        &mut self,
        session: HolderId,
        id: &CommandId,
    ) -> RequestError {
        match (id, self.store.get(AutomaticCleanupKey(session)).copied()) {
            (&CommandId::Sequence(sequence), Some(first_sequence)) if sequence < first_sequence => {
                RequestError::SessionFenced { session: self.get_session_id(session) }
            }
            _ => RequestError::NoStoredResult,
        }
    }

    /// Records whether a takeover can free the results of the owner's further commands. Only its key
    /// lets a process with automatic cleanup take over a session.
    pub(super) fn set_automatic_cleanup(&mut self, session: HolderId, is_automatic: bool) {
        if is_automatic && !self.get_session(session).key.starts_with(SINGLE_USE_KEY_PREFIX) {
            let sequence_end = self.get_sequence_end(session);
            self.store.get_slot(AutomaticCleanupKey(session)).get_or_insert(sequence_end);
        } else {
            self.store.remove(AutomaticCleanupKey(session));
        }
    }
}
