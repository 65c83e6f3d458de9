//! The client's sans-IO core: routes requests, batches them into frames, and resends them until
//! they are answered.

mod coalescing;
mod connections;
mod lanes;
mod queue;
mod routes;
#[cfg(test)]
mod simulation;
mod slow_link;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vatwork_api::{
    ClientFrame, ClientRequest, KeyCheck, RouteUpdate, ServerFrame, Topology,
    token::REVOKED_TOKEN_MESSAGE,
};
use vatwork_types::{
    NodeId, SessionId, ShardId,
    overload::Overload,
    request::{RequestBody, ShardRequest},
    session::SessionOperation,
};

pub(crate) use self::lanes::LaneKey;
use self::{
    connections::Connections,
    queue::{AttemptId, RequestQueue},
    routes::Routes,
};
use crate::{
    Error,
    name_table::NameLease,
    reply::{Reply, ReplySender},
    streams::POLL_WAIT,
    window::Permit,
};

/// The granularity of timeouts. There are no ticks while no request is unanswered.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// How long every node may refuse the client before its requests fail. A new token takes a moment
/// to reach every node.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long after it is missing a standby connection is opened, so that a brief client opens none.
const STANDBY_DELAY: Duration = Duration::from_secs(1);
/// The slowest link on which a large request does not time out.
const MIN_BYTES_PER_MILLISECOND: usize = 256;

pub(crate) struct Submission {
    pub request: ClientRequest,
    pub timing: Timing,
    pub lane: LaneKey,
    pub reply: ReplySender,
    pub permit: Option<Permit>,
    /// Keeps the names in the request from being released until it is acknowledged.
    pub names: Option<NameLease>,
    /// Accompanies each attempt of a keyed command until it is acknowledged.
    pub key_check: Option<Arc<KeyCheck>>,
}

impl Submission {
    /// A request that keeps the order of its session, if it needs one.
    pub fn new(request: ClientRequest, timing: Timing, reply: &Arc<Reply>) -> Self {
        let (lane, reply) =
            (LaneKey::from_request(&request, timing, false), ReplySender::new(reply));
        Self { request, timing, lane, reply, permit: None, names: None, key_check: None }
    }
}

/// When a request leaves its session's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timing {
    Immediate,
    /// Like `Immediate`, but a keyed message whose only attempt is refused is not sent again.
    UnlessOverloaded,
    WithNextRequest {
        max_delay: Duration,
    },
    /// Once every earlier request is acknowledged. Used to close a session.
    AfterAcks,
}

#[derive(Debug)]
pub(crate) enum Action {
    Connect(NodeId),
    Disconnect(NodeId),
    Send(NodeId, ClientFrame),
    RefreshTopology,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientStatistics {
    /// Requests sent again, for any reason.
    pub resend_count: u64,
    /// Times that a session paused its calls to a target because of overload.
    pub overload_count: u64,
    /// The reason for the last such pause.
    pub last_overload: Option<Overload>,
    /// Established connections that were lost.
    pub reconnect_count: u64,
    /// The current size of the requests not yet saved.
    pub unacknowledged_bytes: usize,
}

type QueueKey = (ShardId, QueueKind);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum QueueKind {
    Sessionless,
    Session(SessionId),
    /// An import can wait for the control group or another shard, and has no order with its
    /// session's other requests.
    Imports(SessionId),
    /// The leader holds these for up to [`POLL_WAIT`], which must not count as a lack of progress.
    StreamPolls,
}

pub(crate) struct Dispatcher {
    queues: BTreeMap<QueueKey, RequestQueue>,
    /// The queue of each unanswered request, by serial number.
    queue_keys: FxHashMap<u64, QueueKey>,
    next_serial_number: u64,
    /// Queues that may be able to send. May hold duplicates.
    ready_queues: Vec<QueueKey>,
    routes: Routes,
    connections: Connections,
    next_tick_at: Instant,
    /// `None` while no standby connection is missing.
    next_standby_check_at: Option<Instant>,
    /// Since when each node has refused every connection. Any node's frame clears it.
    refusal_times: BTreeMap<NodeId, Instant>,
    /// Failed commands leave gaps in their sessions' sequences, so failure is permanent.
    fatal_error: Option<Error>,
    /// Only an open stream reports a revocation. A reconnection finds the token unknown.
    revocation_error: Option<Error>,
    statistics: ClientStatistics,
}

impl Dispatcher {
    pub fn new(now: Instant, topology: Arc<Topology>) -> Self {
        Self {
            queues: BTreeMap::new(),
            queue_keys: FxHashMap::default(),
            next_serial_number: 0,
            ready_queues: Vec::new(),
            routes: Routes::new(topology),
            connections: Connections::default(),
            next_tick_at: now,
            next_standby_check_at: Some(now + STANDBY_DELAY),
            refusal_times: BTreeMap::new(),
            fatal_error: None,
            revocation_error: None,
            statistics: ClientStatistics::default(),
        }
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        self.statistics
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let tick_at = (!self.queues.is_empty()).then_some(self.next_tick_at);
        tick_at
            .into_iter()
            .chain(self.connections.next_flush_at)
            .chain(self.next_standby_check_at)
            .min()
    }

    pub fn has_unsaved_commands(&self) -> bool {
        self.queues.values().any(RequestQueue::has_unsaved_commands)
    }

    pub fn set_topology(&mut self, now: Instant, topology: Arc<Topology>) {
        self.routes.topology = topology;
        self.schedule_standby_check(now);
    }

    fn schedule_standby_check(&mut self, now: Instant) {
        self.next_standby_check_at.get_or_insert(now + STANDBY_DELAY);
    }

    pub fn submit_requests(&mut self, now: Instant, submissions: impl Iterator<Item = Submission>) {
        for submission in submissions {
            if let Some(error) = &self.fatal_error {
                submission.reply.send_result(Err(error.clone()));
                continue;
            }
            let key = get_queue_key(&submission.request);
            self.next_serial_number += 1;
            self.statistics.unacknowledged_bytes += submission.request.estimate_size();
            self.queue_keys.insert(self.next_serial_number, key);
            let queue = self.queues.entry(key).or_insert_with(|| {
                if self.routes.record_use(key.0) {
                    self.next_standby_check_at.get_or_insert(now + STANDBY_DELAY);
                }
                RequestQueue::new(now)
            });
            queue.push_request(now, self.next_serial_number, submission);
            self.mark_ready(key);
        }
    }

    fn mark_ready(&mut self, key: QueueKey) {
        if self.ready_queues.last() != Some(&key) {
            self.ready_queues.push(key);
        }
    }

    pub fn handle_connected(&mut self, now: Instant, node: NodeId) {
        self.connections.handle_connected(now, node);
        self.ready_queues.extend(self.queues.keys());
    }

    pub fn handle_frame(&mut self, now: Instant, node: NodeId, frame: ServerFrame) {
        self.refusal_times.clear();
        self.connections.handle_frame(now, node, &frame);
        for (request_id, response) in frame.responses {
            let attempt = AttemptId(request_id);
            let Some(&key) = self.queue_keys.get(&attempt.get_serial_number()) else { continue };
            let queue = self.queues.get_mut(&key).expect("only empty queues are removed");
            if queue.handle_response(now, attempt, response, &mut self.statistics) {
                self.queue_keys.remove(&attempt.get_serial_number());
            }
            if queue.has_queued_requests() {
                self.mark_ready(key);
            }
        }
        for update in frame.route_updates {
            self.handle_route_update(now, node, update);
        }
        if frame.topology_version > self.routes.topology.version {
            self.connections.actions.push(Action::RefreshTopology);
        }
    }

    fn handle_route_update(&mut self, now: Instant, node: NodeId, update: RouteUpdate) {
        let RouteUpdate { shard, leader, is_reset } = update;
        let is_new_leader = leader == Some(node) && self.routes.set_leader(shard, node) != leader;
        let queues = self
            .queues
            .range_mut((shard, QueueKind::Sessionless)..)
            .take_while(|(key, _)| key.0 == shard);
        for (key, queue) in queues {
            if is_reset && queue.node == Some(node) {
                queue.reset_route();
                queue.delay_resend(now);
                if leader.is_none() || queue.has_repeated_failures() {
                    self.routes.avoid_node(shard, node);
                }
            }
            // The back-off concerned the route to the previous leader.
            if is_new_leader && queue.node != Some(node) {
                queue.resume_at = queue.resume_at.min(now);
            }
            self.ready_queues.push(*key);
        }
        if let Some(leader) = leader {
            self.routes.set_leader(shard, leader);
        }
    }

    pub fn handle_disconnected(&mut self, now: Instant, node: NodeId, error: Error) {
        self.statistics.reconnect_count +=
            u64::from(self.connections.handle_disconnected(now, node));
        self.schedule_standby_check(now);
        for (key, queue) in &mut self.queues {
            if queue.node.take_if(|queue_node| *queue_node == node).is_some() {
                queue.reset_route();
            }
            self.ready_queues.push(*key);
        }
        let is_connected = self.connections.iter_connected_nodes().next().is_some();
        if !is_connected {
            self.connections.actions.push(Action::RefreshTopology);
        }
        if matches!(error, Error::Unreachable(_)) {
            self.refusal_times.remove(&node);
            return;
        }
        if matches!(&error, Error::Unauthenticated(message) if message == REVOKED_TOKEN_MESSAGE) {
            self.revocation_error = Some(error.clone());
        }
        self.refusal_times.entry(node).or_insert(now);
        if !is_connected
            && self.refusal_times.values().any(|start_time| now >= *start_time + REFUSAL_TIMEOUT)
        {
            let error = self.revocation_error.clone().unwrap_or(error);
            mem::take(&mut self.queues).into_values().for_each(|queue| queue.fail_requests(&error));
            self.queue_keys.clear();
            self.statistics.unacknowledged_bytes = 0;
            self.fatal_error = Some(error);
        }
    }

    pub fn poll_actions(&mut self, now: Instant) -> Vec<Action> {
        if now >= self.next_tick_at {
            self.run_tick(now);
        }
        if self.next_standby_check_at.take_if(|time| now >= *time).is_some()
            && self.fatal_error.is_none()
            && !self.routes.request_standby_connections(now, &mut self.connections)
        {
            self.next_standby_check_at = Some(now + STANDBY_DELAY);
        }
        let mut ready_queues = mem::take(&mut self.ready_queues);
        ready_queues.drain(..).for_each(|key| self.send_requests(now, key));
        self.ready_queues = ready_queues;
        self.connections.flush_frames(now);
        mem::take(&mut self.connections.actions)
    }

    fn run_tick(&mut self, now: Instant) {
        self.next_tick_at = now + TICK_INTERVAL;
        self.queues.retain(|_, queue| !queue.is_empty());
        let mut silent_nodes = Vec::new();
        for (key, queue) in &mut self.queues {
            if let Some(node) = queue.node {
                let wait = if key.1 == QueueKind::StreamPolls { POLL_WAIT } else { Duration::ZERO };
                if queue.check_timeouts(now, wait + self.connections.slow_link.get_duration(now)) {
                    self.routes.avoid_node(key.0, node);
                }
                if !self.connections.check_liveness(now, node) && !silent_nodes.contains(&node) {
                    silent_nodes.push(node);
                }
            }
            if queue.has_queued_requests() {
                self.ready_queues.push(*key);
            }
        }
        for node in silent_nodes {
            self.connections.actions.push(Action::Disconnect(node));
            self.handle_disconnected(now, node, Error::Unreachable("ping timed out".into()));
        }
    }

    fn send_requests(&mut self, now: Instant, key: QueueKey) {
        let Some(queue) = self.queues.get_mut(&key) else { return };
        if now < queue.resume_at {
            self.next_tick_at = self.next_tick_at.min(queue.resume_at);
            return;
        }
        let Some(node) = self.routes.select_node(now, key.0, &mut self.connections) else { return };
        if queue.node.replace(node) != Some(node) {
            queue.reset_route();
        }
        queue.begin_round();
        while let Some((attempt, request)) = queue.pop_request(now, &mut self.statistics) {
            let size = request.estimate_size();
            self.connections.push_request(now, node, (attempt.0, request), size);
        }
        if let Some(resume_at) = queue.get_lane_resume_time() {
            self.next_tick_at = self.next_tick_at.min(resume_at);
        }
    }
}

fn get_queue_key(request: &ClientRequest) -> QueueKey {
    match request {
        ClientRequest::Routed(RequestBody::Shard(
            _,
            ShardRequest::Session { session, operation: SessionOperation::Import(_), .. },
        ))
        | ClientRequest::ImportName { session, .. } => {
            (session.shard, QueueKind::Imports(*session))
        }
        ClientRequest::Routed(RequestBody::Shard(_, ShardRequest::Session { session, .. }))
        | ClientRequest::CheckKey { session, .. } => (session.shard, QueueKind::Session(*session)),
        ClientRequest::Routed(RequestBody::Shard(shard, ShardRequest::ReadStream(read)))
            if read.max_wait_ms > 0 =>
        {
            (*shard, QueueKind::StreamPolls)
        }
        ClientRequest::Routed(body) => (body.get_shard(), QueueKind::Sessionless),
    }
}

/// `initial * 2^exponent`, up to `maximum`.
fn compute_backoff(initial: Duration, exponent: u32, maximum: Duration) -> Duration {
    initial.saturating_mul(2_u32.saturating_pow(exponent)).min(maximum)
}

fn compute_transfer_allowance(size: usize) -> Duration {
    Duration::from_millis((size / MIN_BYTES_PER_MILLISECOND) as u64)
}
