//! Resends a session's commands after refusals and failovers, as a client library does.

use std::{collections::BTreeMap, time::Duration};

use vatwork_types::{TraceId, request::*, session::*};

use crate::support::Client;

/// Each command without a final response, and its latest request, by sequence number.
#[derive(Default)]
pub struct PendingCommands(BTreeMap<u64, (Command, u64)>);

impl PendingCommands {
    pub fn submit_command(&mut self, client: &mut Client, command: Command) {
        let sequence = client.next_sequence;
        self.0.insert(sequence, (command.clone(), client.submit_command(command)));
    }

    /// Resends each command that got a retryable refusal and, after a failover, each unanswered one.
    /// Returns whether any had been refused.
    pub fn resend_commands(&mut self, client: &mut Client, is_failover: bool) -> bool {
        let mut has_refusal = false;
        self.0.retain(|sequence, (command, request_id)| {
            match client.find_final_response(*request_id) {
                Some(Response::Settled(_)) => return false,
                Some(Response::Refused(RequestError::Overloaded { .. })) => has_refusal = true,
                Some(Response::Refused(RequestError::OutOfSequence { expected }))
                    if expected < sequence =>
                {
                    has_refusal = true
                }
                Some(response) => panic!("sequence={sequence} got {response:?}"),
                None if is_failover => {}
                None => return true,
            }
            let (id, trace, command) =
                (CommandId::Sequence(*sequence), TraceId(0), command.clone());
            *request_id = client.send_operation(SessionOperation::Submit { id, trace, command });
            true
        });
        has_refusal
    }

    /// Runs the cluster for the longest `retry_after_ms` among the refusals.
    pub fn wait_for_retry_time(&self, client: &mut Client) {
        let delays =
            self.0.values().map(|(_, request_id)| match client.find_final_response(*request_id) {
                Some(Response::Refused(RequestError::Overloaded { retry_after_ms, .. })) => {
                    *retry_after_ms
                }
                _ => 0,
            });
        let delay_ms = delays.max().unwrap_or(0);
        client.run_for(Duration::from_millis(delay_ms.into()));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
