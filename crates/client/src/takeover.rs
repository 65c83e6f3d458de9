//! Makes this process the owner of a session.

use vatwork_api::ClientRequest;
use vatwork_types::{
    ProcessId,
    request::{RequestError, Response},
    session::{RequestOptions, SessionOperation},
};

use crate::{Error, Result, client::generate_process_id, session::OpenedSession};

/// Each attempt has a new process ID, so that no ID becomes the owner twice.
pub(crate) async fn take_over_session<F: Future<Output = Result<Response>>>(
    mut opened: OpenedSession,
    send_request: impl Fn(ClientRequest) -> F,
) -> Result<OpenedSession> {
    let session = opened.id;
    let create_request = |process, operation| {
        let options = RequestOptions { process, ..RequestOptions::default() };
        ClientRequest::with_options(session, options, operation)
    };
    if opened.owner == ProcessId::default() {
        // Either the session has no owner, or the node is of release 0.1, which fences no process
        // and refuses `TakeOver`.
        match send_request(create_request(opened.process, SessionOperation::KeepAlive)).await {
            Err(Error::Refused(RequestError::SessionFenced { .. })) => {}
            result => {
                // The session stays without an owner after that node's upgrade.
                opened.process = ProcessId::default();
                return result.map(|_| opened);
            }
        }
    }
    while opened.owner != opened.process {
        let process = generate_process_id();
        let operation =
            SessionOperation::TakeOver { previous_owner: opened.owner, skips_sequences: true };
        let response = send_request(create_request(process, operation)).await?;
        opened = OpenedSession::from_response(response, process)?;
    }
    Ok(opened)
}

#[cfg(test)]
mod tests {
    use vatwork_types::{
        Epoch, SessionId, ShardId,
        request::{RequestBody, ShardRequest},
    };

    use super::*;

    const SESSION: SessionId = SessionId { shard: ShardId(1), epoch: Epoch(1), counter: 1 };

    fn create_response(owner: ProcessId) -> Response {
        Response::SessionOpened {
            session: SESSION,
            next_sequence: 1,
            owner,
            idle_timeout_s: 1,
            key_deadline: 0,
        }
    }

    /// Takes over a session for which the node has reported no owner.
    async fn take_over_from_node(
        handle_operation: fn(ProcessId, SessionOperation) -> Result<Response>,
    ) -> OpenedSession {
        let opened = OpenedSession::from_response(create_response(ProcessId(0)), ProcessId(7));
        let send_request = async |request| match request {
            ClientRequest::Routed(RequestBody::Shard(
                _,
                ShardRequest::Session { options, operation, .. },
            )) => handle_operation(options.process, operation),
            request => panic!("unexpected request={request:?}"),
        };
        take_over_session(opened.unwrap(), send_request).await.unwrap()
    }

    #[tokio::test]
    async fn no_takeover_is_sent_to_a_node_that_reports_no_owners() {
        let opened = take_over_from_node(|_, operation| {
            assert_eq!(operation, SessionOperation::KeepAlive);
            Ok(create_response(ProcessId(0)))
        });
        let opened = opened.await;
        assert_eq!((opened.id, opened.process), (SESSION, ProcessId::default()));
    }

    #[tokio::test]
    async fn a_session_without_an_owner_is_taken_over() {
        let opened = take_over_from_node(|process, operation| match operation {
            SessionOperation::TakeOver { previous_owner: ProcessId(0), .. } => {
                Ok(create_response(process))
            }
            _ => Err(RequestError::SessionFenced { session: SESSION }.into()),
        })
        .await;
        assert_eq!(opened.owner, opened.process);
    }
}
