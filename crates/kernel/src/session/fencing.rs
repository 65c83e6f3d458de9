//! Keeps a session's previous process from acting once another has taken over.
//! See `journal/design/session-fencing.md`.

use vatwork_types::{
    NodeId, ProcessId,
    request::{ReplyAddress, RequestError, Response},
    session::{MAX_TAKEOVER_SEQUENCE, SessionOperation, TAKEOVER_SEQUENCE_GAP},
};

use super::create_invalid_error;
use crate::{Kernel, identity::HolderId, transaction::check_limit};

const MAX_FENCED_CONNECTION_COUNT: usize = 16;

type Connection = (NodeId, u64);

fn get_connection(address: ReplyAddress) -> Connection {
    (address.node, address.connection_id)
}

/// Tells apart processes that send no [`ProcessId`]. Different commands under one sequence number
/// from two connections prove that there are two, and the later one has a gap in its commands.
#[derive(Default)]
pub struct Writers {
    /// The source of the last numbered command that was admitted.
    last_connection: Option<Connection>,
    fenced_connections: Vec<Connection>,
}

impl Writers {
    pub fn record_admission(&mut self, source: ReplyAddress) {
        self.last_connection = Some(get_connection(source));
    }

    pub fn record_conflict(&mut self, source: ReplyAddress) {
        if self.last_connection != Some(get_connection(source)) {
            self.fenced_connections.insert(0, get_connection(source));
            self.fenced_connections.truncate(MAX_FENCED_CONNECTION_COUNT);
        }
    }

    pub fn readmit_connection(&mut self, source: ReplyAddress) {
        self.fenced_connections.retain(|connection| *connection != get_connection(source));
    }
}

impl Kernel {
    pub(super) fn check_fence(
        &mut self,
        session: HolderId,
        source: ReplyAddress,
        process: ProcessId,
        operation: &SessionOperation,
    ) -> Result<(), RequestError> {
        let is_owner = self.get_session_details(session).owner == process;
        if process != ProcessId::default() {
            return match is_owner || matches!(operation, SessionOperation::TakeOver { .. }) {
                true => Ok(()),
                false => Err(RequestError::SessionFenced { session: self.get_session_id(session) }),
            };
        }
        let fenced_connections = &self.sessions.get_activity(session).writers.fenced_connections;
        if !operation.requires_owner()
            || (is_owner && !fenced_connections.contains(&get_connection(source)))
        {
            return Ok(());
        }
        // A client that sends no `process` may not know `SessionFenced`.
        let error = RequestError::SessionFenced { session: self.get_session_id(session) };
        Err(RequestError::Conflict { message: error.to_string() })
    }

    pub(super) fn take_over_session(
        &mut self,
        session: HolderId,
        process: ProcessId,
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
        }
        Ok(self.describe_session(session))
    }
}
