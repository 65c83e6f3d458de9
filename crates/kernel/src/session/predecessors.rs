//! Keeps the messages that have idempotency keys in their sender's order. See `journal/bugs/keyed-calls-out-of-order.md`.
//!
//! Processes that share a session cannot share its sequence numbers, so a keyed message has none. It names the last
//! numbered command ahead of it, and the command behind it names its trace ID for as long as it is unacknowledged.
//!
//! Invariant: a command is admitted only after each predecessor that it names. For example, a process sends the keyed
//! messages A and B, and a failover loses A. The new leader has not admitted A's trace, so B gets `OutOfSequence`, and
//! the process resends both. The traces need no row: forgetting one causes only such a resend.

use rustc_hash::FxHashSet;
use vatwork_types::{
    TraceId,
    request::RequestError,
    session::{Command, CommandId, RequestOptions},
};

use super::RequestContext;
use crate::{
    Kernel,
    identity::HolderId,
    storage::{rows::CommandState, schema::ResultKey},
};

/// A shard remembers at least this many traces. A client names one only until its acknowledgement has arrived.
const MIN_TRACE_COUNT: usize = 8192;

/// The latest keyed submissions that this leader has admitted, or answered from a stored outcome.
#[derive(Default)]
pub struct AdmittedTraces {
    current: FxHashSet<(HolderId, TraceId)>,
    previous: FxHashSet<(HolderId, TraceId)>,
}

impl AdmittedTraces {
    fn insert_trace(&mut self, session: HolderId, trace: TraceId) {
        if self.current.len() == MIN_TRACE_COUNT {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert((session, trace));
    }

    fn has_trace(&self, session: HolderId, trace: TraceId) -> bool {
        self.current.contains(&(session, trace)) || self.previous.contains(&(session, trace))
    }
}

impl Kernel {
    /// Like [`Self::submit_command`], unless a predecessor of the command has yet to be admitted.
    pub(super) fn submit_ordered_command(
        &mut self,
        context: RequestContext,
        session: HolderId,
        mut options: RequestOptions,
        id: CommandId,
        trace: TraceId,
        command: Command,
    ) -> Result<(), RequestError> {
        if !self.has_admitted_predecessors(session, &id, options) {
            let expected = self.get_session(session).next_sequence;
            return Err(RequestError::OutOfSequence { expected });
        }
        if matches!(id, CommandId::Sequence(_)) || options.predecessor.is_none() {
            return self.submit_command(context, session, options, id, trace, command);
        }
        options.follows_refusal |= self.is_keyed_message_behind_gap(session, options, &command);
        self.submit_command(context, session, options, id.clone(), trace, command)?;
        let result = self.store.get(ResultKey(session, id));
        if result.is_some_and(|result| !matches!(result.state, CommandState::Invalid(_))) {
            self.sessions.admitted_traces.insert_trace(session, trace);
        }
        Ok(())
    }

    /// [`Self::check_sequence`] checks the numbered predecessor of a numbered command.
    fn has_admitted_predecessors(
        &mut self,
        session: HolderId,
        id: &CommandId,
        RequestOptions { predecessor, predecessor_trace, follows_refusal, .. }: RequestOptions,
    ) -> bool {
        let has_keyed_predecessor = follows_refusal
            || predecessor_trace
                .is_none_or(|trace| self.sessions.admitted_traces.has_trace(session, trace));
        match *id {
            CommandId::Sequence(sequence) => {
                has_keyed_predecessor || self.is_sequence_admitted(session, sequence)
            }
            CommandId::Key(_) => {
                has_keyed_predecessor
                    && predecessor
                        .is_none_or(|sequence| self.is_sequence_admitted(session, sequence))
            }
        }
    }
}
