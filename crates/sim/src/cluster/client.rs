//! Sends requests to nodes, and resends them until they are answered.
//!
//! The client has no timeout. By itself it resends only after a route reset, a redirection or an overload refusal,
//! so a test fails if a host drops a request or response without a reset.

use std::{collections::BTreeMap, mem, time::Duration};

use vatwork_abi::LocalName;
use vatwork_types::{
    ClientId, MonotonicTime, NodeId, ShardId, TokenId,
    control::{ControlRequest, ControlResponse},
    request::{Principal, ReplyAddress, Request, RequestBody, RequestError, Response},
};

use super::{Cluster, process::Input};

pub const OPERATOR: Principal =
    Principal { token: TokenId(7), client: ClientId(0), is_operator: true };

/// During a move, two shards can name each other as the host.
const REDIRECTION_DELAY: Duration = Duration::from_millis(10);

/// All maps are keyed by request ID.
#[derive(Default)]
pub struct Client {
    pub overload_refusal_count: u64,
    /// Stands in for the token of [`OPERATOR`] once a forced recovery has revoked that.
    pub operator_token: Option<TokenId>,
    last_request_id: u64,
    pending_requests: BTreeMap<u64, (MonotonicTime, Request)>,
    resend_times: BTreeMap<u64, MonotonicTime>,
    /// When the latest route reset of each node and shard reaches the client: at the end of its turn.
    reset_times: BTreeMap<(NodeId, ShardId), MonotonicTime>,
    acceptances: BTreeMap<u64, Option<LocalName>>,
    /// Final responses, with their latencies.
    responses: BTreeMap<u64, (Response, Duration)>,
}

impl Client {
    /// Returns the `promise` of each `Accepted` since the previous call.
    pub fn take_acceptances(&mut self) -> BTreeMap<u64, Option<LocalName>> {
        mem::take(&mut self.acceptances)
    }

    /// Returns the final responses since the previous call, with their latencies.
    pub fn take_responses(&mut self) -> BTreeMap<u64, (Response, Duration)> {
        mem::take(&mut self.responses)
    }

    pub fn cancel_request(&mut self, request_id: u64) {
        self.pending_requests.remove(&request_id);
    }

    pub(super) fn get_next_resend_time(&self) -> Option<MonotonicTime> {
        self.resend_times.values().min().copied()
    }

    pub(super) fn handle_response(
        &mut self,
        time: MonotonicTime,
        request_id: u64,
        response: Response,
    ) {
        let Some((start_time, request)) = self.pending_requests.get_mut(&request_id) else {
            return;
        };
        match response {
            Response::Accepted { promise, .. } => _ = self.acceptances.insert(request_id, promise),
            Response::Refused(RequestError::OutOfSequence { .. }) => {}
            Response::Refused(RequestError::Overloaded { retry_after_ms, .. }) => {
                self.overload_refusal_count += 1;
                let resend_time = time + Duration::from_millis(retry_after_ms.into());
                let (node, shard) = (request.reply_to.node, request.body.get_shard());
                self.schedule_resends(resend_time, node, shard, request_id);
            }
            Response::Refused(RequestError::Moved { shard: host }) => {
                let RequestBody::Shard(shard, _) = &mut request.body else {
                    panic!("{request:?} has moved")
                };
                *shard = host;
                self.resend_times.insert(request_id, time + REDIRECTION_DELAY);
            }
            _ => {
                self.responses.insert(request_id, (response, time.duration_since(*start_time)));
                self.pending_requests.remove(&request_id);
            }
        }
    }

    pub(super) fn handle_route_reset(&mut self, time: MonotonicTime, node: NodeId, shard: ShardId) {
        self.reset_times.insert((node, shard), time);
        self.schedule_resends(time, node, shard, 0);
    }

    /// Covers the requests for `shard` through `node`, from `first_request_id` on.
    fn schedule_resends(
        &mut self,
        resend_time: MonotonicTime,
        node: NodeId,
        shard: ShardId,
        first_request_id: u64,
    ) {
        for (&request_id, (_, request)) in self.pending_requests.range(first_request_id..) {
            if request.reply_to.node == node && request.body.get_shard() == shard {
                self.resend_times.insert(request_id, resend_time);
            }
        }
    }
}

impl Cluster {
    /// Returns the request ID. The request is lost if `node` is not running.
    pub fn submit_request(&mut self, node: NodeId, principal: Principal, body: RequestBody) -> u64 {
        self.client.last_request_id += 1;
        let request_id = self.client.last_request_id;
        let reply_to = ReplyAddress { node, connection_id: 1, request_id };
        let reset_time = self.client.reset_times.get(&(node, body.get_shard())).copied();
        let request = Request { reply_to, principal, body };
        self.client.pending_requests.insert(request_id, (self.time, request));
        // It must not overtake the requests that a reset in transit is about to resend.
        match reset_time.filter(|&time| time > self.time) {
            Some(time) => _ = self.client.resend_times.insert(request_id, time),
            None => self.send_request(request_id),
        }
        request_id
    }

    /// Resends every unanswered request through `node`, as a client does after a timeout.
    pub fn reconnect_client(&mut self, node: NodeId) {
        for (&request_id, (_, request)) in &mut self.client.pending_requests {
            request.reply_to.node = node;
            self.client.resend_times.insert(request_id, self.time);
        }
    }

    /// Resends the unanswered requests of `lost_node` through `node`.
    pub fn move_connections(&mut self, lost_node: NodeId, node: NodeId) {
        for (&request_id, (_, request)) in &mut self.client.pending_requests {
            if request.reply_to.node == lost_node {
                request.reply_to.node = node;
                self.client.resend_times.insert(request_id, self.time);
            }
        }
    }

    pub(super) fn resend_due_requests(&mut self) {
        let due = self.client.resend_times.extract_if(.., |_, time| *time <= self.time);
        for (request_id, _) in due.collect::<Vec<_>>() {
            self.send_request(request_id);
        }
    }

    fn send_request(&mut self, request_id: u64) {
        if let Some((_, request)) = self.client.pending_requests.get(&request_id)
            && let Some(process) = self.processes.get_mut(&request.reply_to.node)
        {
            let mut request = request.clone();
            if request.principal == OPERATOR {
                request.principal.token = self.client.operator_token.unwrap_or(OPERATOR.token);
            }
            process.push_input(Input::Request(Box::new(request)));
        }
    }

    pub fn has_response(&self, request_id: u64) -> bool {
        self.client.responses.contains_key(&request_id)
    }

    /// Returns the final response and its latency.
    #[track_caller]
    pub fn wait_for_response(&mut self, request_id: u64) -> (Response, Duration) {
        self.poll_condition(Duration::from_millis(1), |cluster| cluster.has_response(request_id));
        self.client.acceptances.remove(&request_id);
        self.client.responses.remove(&request_id).expect("the response has arrived")
    }

    #[track_caller]
    pub fn execute_request(
        &mut self,
        node: NodeId,
        principal: Principal,
        body: RequestBody,
    ) -> Response {
        let request_id = self.submit_request(node, principal, body);
        self.wait_for_response(request_id).0
    }

    #[track_caller]
    pub fn execute_control(
        &mut self,
        node: NodeId,
        request: ControlRequest,
    ) -> Result<Option<ControlResponse>, RequestError> {
        self.execute_control_as(OPERATOR, node, request)
    }

    #[track_caller]
    pub fn execute_control_as(
        &mut self,
        principal: Principal,
        node: NodeId,
        request: ControlRequest,
    ) -> Result<Option<ControlResponse>, RequestError> {
        match self.execute_request(node, principal, RequestBody::Control(request)) {
            Response::Done => Ok(None),
            Response::Control(response) => Ok(Some(*response)),
            Response::Refused(error) => Err(error),
            response => panic!("unexpected response={response:?}"),
        }
    }
}
