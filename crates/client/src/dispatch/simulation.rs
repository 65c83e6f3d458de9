//! Runs the dispatcher against a model of one session behind three nodes, on a simulated clock.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::Instant;
use vatwork_abi::Value;
use vatwork_api::{ClientRequest, RouteUpdate, ServerFrame, ShardRoute, Topology};
use vatwork_types::{
    Epoch, NodeId, SessionId, ShardId, TraceId,
    overload::Cause,
    request::{RequestBody, RequestError, Response, ShardRequest},
    session::{Command, CommandId, SessionOperation},
};

use super::{Action, Dispatcher, Submission, Timing};
use crate::{Error, Result, reply::Reply};

pub const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const OVERLOADED: Response = Response::Refused(RequestError::from_overload(Cause::QueueBytes, 20));
const SESSION: SessionId = SessionId { shard: ShardId(1), epoch: Epoch(1), counter: 1 };

/// A connection's node and serial number, and a request ID.
type ReplyTo = (NodeId, u64, u64);

pub struct Simulation {
    pub dispatcher: Dispatcher,
    pub now: Instant,
    pub random: StdRng,
    /// Nodes that neither answer nor close their connections.
    pub silent_nodes: BTreeSet<NodeId>,
    /// Nodes that answer pings and drop requests.
    pub isolated_nodes: BTreeSet<NodeId>,
    pub is_token_revoked: bool,
    /// Of losing, delaying or refusing each message, with no route reset.
    pub fault_probability: f64,
    pub are_outcomes_withheld: bool,
    pub response_delay: Duration,
    /// The arguments of each admitted command, which are also its result.
    pub admitted_values: Vec<Value>,
    /// The node and the requests of each frame.
    pub sent_frames: Vec<(NodeId, Vec<SessionOperation>)>,
    pub replies: Vec<Arc<Reply>>,
    connections: BTreeMap<NodeId, u64>,
    pending_outcomes: BTreeMap<u64, ReplyTo>,
    delayed_requests: Vec<(ReplyTo, SessionOperation)>,
    responses: Vec<(ReplyTo, Response)>,
    /// By arrival time.
    responses_in_transit: BTreeMap<Instant, Vec<(ReplyTo, Response)>>,
}

pub fn create_value(sequence: u64) -> Value {
    Value { body: sequence.to_be_bytes().into(), slots: Vec::new() }
}

pub fn create_call(id: CommandId, arguments: Value) -> SessionOperation {
    let (target, method) = ("object:1.1".parse().unwrap(), String::new());
    let command = Command::Call { target, method, arguments, names_promise: false };
    SessionOperation::Submit { id, trace: TraceId(0), command }
}

pub fn poll_reply(reply: &Reply) -> Poll<Result<Response>> {
    reply.poll_result(&Context::from_waker(Waker::noop()))
}

impl Simulation {
    pub fn new(seed: u64) -> Self {
        let route =
            ShardRoute { replicas: NODES.into(), leader: Some(NODES[0]), ..Default::default() };
        let topology = Topology {
            version: 1,
            source_node: NODES[0],
            nodes: NODES.map(|node| (node, String::new())).into(),
            shards: [(SESSION.shard, route)].into(),
        };
        let now = Instant::now();
        Self {
            dispatcher: Dispatcher::new(now, Arc::new(topology)),
            now,
            random: StdRng::seed_from_u64(seed),
            silent_nodes: BTreeSet::new(),
            isolated_nodes: BTreeSet::new(),
            is_token_revoked: false,
            fault_probability: 0.0,
            are_outcomes_withheld: false,
            response_delay: Duration::ZERO,
            admitted_values: Vec::new(),
            sent_frames: Vec::new(),
            replies: Vec::new(),
            connections: BTreeMap::new(),
            pending_outcomes: BTreeMap::new(),
            delayed_requests: Vec::new(),
            responses: Vec::new(),
            responses_in_transit: BTreeMap::new(),
        }
    }

    pub fn submit_operation(&mut self, operation: SessionOperation, timing: Timing) -> Arc<Reply> {
        let (request, reply) =
            (ClientRequest::from_operation(SESSION, operation), Reply::new(None));
        let submission = Submission::new(request, timing, &reply);
        self.dispatcher.submit_requests(self.now, [submission].into_iter());
        reply
    }

    pub fn submit_calls(&mut self, count: usize) {
        for _ in 0..count {
            let sequence = self.replies.len() as u64 + 1;
            let operation = create_call(CommandId::Sequence(sequence), create_value(sequence));
            let reply = self.submit_operation(operation, Timing::Immediate);
            self.replies.push(reply);
        }
    }

    pub fn break_connection(&mut self, node: NodeId) {
        if self.connections.remove(&node).is_some() {
            self.dispatcher.handle_disconnected(self.now, node, Error::Unreachable("reset".into()));
        }
    }

    /// Sends a route reset over every connection.
    pub fn reset_route(&mut self, leader: Option<NodeId>) {
        for &node in self.connections.keys().filter(|node| !self.silent_nodes.contains(node)) {
            let route_updates = vec![RouteUpdate { shard: SESSION.shard, leader, is_reset: true }];
            self.dispatcher.handle_frame(
                self.now,
                node,
                ServerFrame { route_updates, ..Default::default() },
            );
        }
    }

    /// `leader` tells the client, if it is connected, that it has been elected.
    pub fn announce_leader(&mut self, leader: NodeId) {
        if self.connections.contains_key(&leader) {
            let hint = RouteUpdate { shard: SESSION.shard, leader: Some(leader), is_reset: false };
            let frame = ServerFrame { route_updates: vec![hint], ..Default::default() };
            self.dispatcher.handle_frame(self.now, leader, frame);
        }
    }

    pub fn run_for_milliseconds(&mut self, count: u64) {
        for _ in 0..count {
            for action in self.dispatcher.poll_actions(self.now) {
                self.perform_action(action);
            }
            self.now += Duration::from_millis(1);
            self.advance_model();
            let responses = std::mem::take(&mut self.responses);
            self.responses_in_transit.insert(self.now + self.response_delay, responses);
            let responses = self.responses_in_transit.remove(&self.now).unwrap_or_default();
            for ((node, connection, request_id), response) in responses {
                if self.connections.get(&node) == Some(&connection)
                    && !self.silent_nodes.contains(&node)
                    && !self.draw_fault()
                {
                    let frame = ServerFrame {
                        responses: vec![(request_id, response)],
                        ..Default::default()
                    };
                    self.dispatcher.handle_frame(self.now, node, frame);
                }
            }
        }
    }

    fn draw_fault(&mut self) -> bool {
        self.random.random_bool(self.fault_probability)
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Connect(node) if self.is_token_revoked => {
                self.dispatcher.handle_disconnected(
                    self.now,
                    node,
                    Error::Unauthenticated("revoked".into()),
                );
            }
            Action::Connect(node) if self.silent_nodes.contains(&node) => {
                self.dispatcher.handle_disconnected(
                    self.now,
                    node,
                    Error::Unreachable("timeout".into()),
                );
            }
            Action::Connect(node) => {
                assert!(self.connections.insert(node, self.random.random()).is_none());
                self.dispatcher.handle_connected(self.now, node);
            }
            Action::Disconnect(node) => assert!(self.connections.remove(&node).is_some()),
            Action::Send(node, frame) => self.receive_frame(node, frame.requests),
            Action::RefreshTopology => {}
        }
    }

    fn receive_frame(&mut self, node: NodeId, requests: Vec<(u64, ClientRequest)>) {
        let connection = self.connections[&node];
        if self.silent_nodes.contains(&node) {
            return;
        }
        if requests.is_empty() {
            return self.dispatcher.handle_frame(self.now, node, ServerFrame::default());
        }
        let mut operations = Vec::new();
        for (request_id, request) in requests {
            let ClientRequest::Routed(RequestBody::Shard(
                _,
                ShardRequest::Session { operation, .. },
            )) = request
            else {
                panic!("unexpected request {request:?}");
            };
            operations.push(operation.clone());
            if self.draw_fault() {
                self.delayed_requests.push(((node, connection, request_id), operation));
            } else if !self.isolated_nodes.contains(&node) && !self.draw_fault() {
                self.serve_operation((node, connection, request_id), operation);
            }
        }
        self.sent_frames.push((node, operations));
    }

    fn advance_model(&mut self) {
        if !self.delayed_requests.is_empty() && self.random.random_bool(0.05) {
            let index = self.random.random_range(0..self.delayed_requests.len());
            let (reply_to, operation) = self.delayed_requests.swap_remove(index);
            self.serve_operation(reply_to, operation);
        }
        while !self.are_outcomes_withheld
            && let Some((sequence, reply_to)) = self.pending_outcomes.pop_first()
        {
            self.responses.push((reply_to, self.get_stored_response(sequence)));
        }
    }

    fn serve_operation(&mut self, reply_to: ReplyTo, operation: SessionOperation) {
        let expected = self.admitted_values.len() as u64 + 1;
        let response = match operation {
            SessionOperation::Submit { id: CommandId::Sequence(sequence), .. }
            | SessionOperation::Fetch(CommandId::Sequence(sequence))
                if sequence < expected =>
            {
                self.pending_outcomes.entry(sequence).and_modify(|address| *address = reply_to);
                self.get_stored_response(sequence)
            }
            // The model has no capacity for keyed commands.
            SessionOperation::Submit { id: CommandId::Key(_), .. } => OVERLOADED,
            SessionOperation::Submit { id, .. } if id != CommandId::Sequence(expected) => {
                Response::Refused(RequestError::OutOfSequence { expected })
            }
            SessionOperation::Submit { .. } if self.draw_fault() => OVERLOADED,
            SessionOperation::Submit { command: Command::Call { arguments, .. }, .. } => {
                self.admitted_values.push(arguments);
                self.pending_outcomes.insert(expected, reply_to);
                self.get_stored_response(expected)
            }
            SessionOperation::Fetch(_) => Response::Refused(RequestError::NoStoredResult),
            _ => Response::Done,
        };
        self.responses.push((reply_to, response));
    }

    fn get_stored_response(&self, sequence: u64) -> Response {
        match self.pending_outcomes.contains_key(&sequence) {
            true => Response::Accepted { promise: None, fingerprint: 0, host: None },
            false => Response::Settled(Ok(self.admitted_values[sequence as usize - 1].clone())),
        }
    }
}
