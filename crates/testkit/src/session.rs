//! The test's client session.

use std::collections::BTreeMap;

use vatwork_types::{
    ClientId, NodeId, SessionId, TokenId, TraceId,
    request::{Principal, ReplyAddress, RequestError, Response, ShardRequest},
    session::{Command, CommandId, SessionOperation},
};

use crate::TestCluster;

const OPERATOR: Principal = Principal { token: TokenId(1), client: ClientId(0), is_operator: true };
pub(crate) const REPLY_ADDRESS: ReplyAddress =
    ReplyAddress { node: NodeId(1), connection_id: 1, request_id: 0 };

#[derive(Clone, Default)]
pub(crate) struct Session {
    id: Option<SessionId>,
    request_count: u64,
    /// The ID of the request that saved each command, in sequence order.
    command_requests: Vec<u64>,
    /// The latest response to each request.
    pub responses: BTreeMap<u64, Response>,
}

/// A command that the session's shard has saved.
#[derive(Clone, Copy)]
pub(crate) struct SavedCommand {
    pub request_id: u64,
    pub sequence: u64,
}

impl TestCluster {
    pub(crate) fn open_session(&mut self) {
        let request = ShardRequest::OpenSession {
            key: "testkit".into(),
            idle_timeout_s: u32::MAX,
            sheds_load: false,
            process: Default::default(),
            options: Default::default(),
        };
        let request_id = self.run_session_request(request);
        match self.session.responses.remove(&request_id) {
            Some(Response::SessionOpened { session, .. }) => self.session.id = Some(session),
            response => report_unexpected_response(response),
        }
    }

    /// Returns the request's ID.
    pub(crate) fn send_request(&mut self, shard_index: usize, request: ShardRequest) -> u64 {
        self.session.request_count += 1;
        self.resend_request(shard_index, self.session.request_count, request);
        self.session.request_count
    }

    fn resend_request(&mut self, shard_index: usize, request_id: u64, request: ShardRequest) {
        let (now, reply_to) = (self.get_now(), ReplyAddress { request_id, ..REPLY_ADDRESS });
        self.shards[shard_index].kernel.handle_request(now, reply_to, OPERATOR, request);
    }

    /// The session's shard has been rewound to when the session was `earlier`.
    pub(crate) fn resume_session(&mut self, earlier: &Session) {
        self.session = Session { request_count: self.session.request_count, ..earlier.clone() };
        for (sequence, request_id) in (1..).zip(&earlier.command_requests) {
            if let Some(Response::Accepted { .. }) = earlier.responses.get(request_id) {
                let fetch = SessionOperation::Fetch(CommandId::Sequence(sequence));
                self.resend_request(self.shards.len() - 1, *request_id, self.create_request(fetch));
            }
        }
        self.run_session_shard();
    }

    fn run_session_request(&mut self, request: ShardRequest) -> u64 {
        let request_id = self.send_request(self.shards.len() - 1, request);
        self.run_session_shard();
        request_id
    }

    /// Runs the session's shard alone, so that no component advances.
    fn run_session_shard(&mut self) {
        let (now, index) = (self.get_now(), self.shards.len() - 1);
        while self.shards[index].run_slice(now) || !self.shards[index].uncommitted.is_empty() {
            self.commit_batches(index);
        }
    }

    fn create_request(&self, operation: SessionOperation) -> ShardRequest {
        let session = self.session.id.expect("the session is open");
        ShardRequest::Session { session, options: Default::default(), operation }
    }

    fn start_operation(&mut self, operation: SessionOperation) -> u64 {
        self.run_session_request(self.create_request(operation))
    }

    pub(crate) fn run_operation(&mut self, operation: SessionOperation) -> Option<Response> {
        let is_import = matches!(operation, SessionOperation::Import(_));
        let request_id = self.start_operation(operation);
        // An import waits for the component's shard if the session's is not in its reference tree.
        while is_import && !self.session.responses.contains_key(&request_id) && self.run_step() {}
        self.session.responses.remove(&request_id)
    }

    /// Saves `command`. Components run only if the kernel refuses it as overloaded.
    #[track_caller]
    pub(crate) fn submit_command(&mut self, command: Command) -> SavedCommand {
        loop {
            let sequence = self.session.command_requests.len() as u64 + 1;
            let (id, trace) = (CommandId::Sequence(sequence), TraceId(sequence));
            let operation = SessionOperation::Submit { id, trace, command: command.clone() };
            let request_id = self.start_operation(operation);
            match self.session.responses.get(&request_id) {
                Some(Response::Refused(RequestError::Overloaded { .. })) => {
                    assert!(self.run_step(), "the cluster is overloaded and cannot make progress");
                }
                response @ (None | Some(Response::Refused(_))) => {
                    report_unexpected_response(response.cloned())
                }
                Some(_) => {
                    self.session.command_requests.push(request_id);
                    return SavedCommand { request_id, sequence };
                }
            }
        }
    }
}

#[track_caller]
pub(crate) fn report_unexpected_response(response: Option<Response>) -> ! {
    match response {
        Some(Response::Refused(error)) => panic!("the kernel refused the request: {error}"),
        _ => panic!("unexpected response={response:?}"),
    }
}
