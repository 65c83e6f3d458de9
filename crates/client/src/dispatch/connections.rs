//! The state of the connection to each node: reconnection back-off, liveness and framing.

use std::{collections::BTreeMap, mem, time::Duration};

use tokio::time::Instant;
use vatwork_api::{ClientFrame, ClientRequest, ServerFrame, TARGET_FRAME_BYTES};
use vatwork_types::NodeId;

use super::{
    Action, coalescing::Coalescer, compute_backoff, compute_transfer_allowance,
    slow_link::SlowLinkAllowance,
};

/// How long requests wait for a first connection to a node before they use another node.
const FIRST_CONNECT_WAIT: Duration = Duration::from_millis(250);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(50);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);
/// Silence after which a connection with unanswered requests is pinged.
const PING_INTERVAL: Duration = Duration::from_millis(200);
/// With [`PING_INTERVAL`], this is the silence after which nodes start to replace a leader.
const PING_TIMEOUT: Duration = Duration::from_millis(400);

pub(super) enum Availability {
    Connected,
    /// A connection is expected shortly.
    Connecting,
    Unavailable,
}

enum State {
    Disconnected { retry_at: Instant },
    Connecting { started_at: Instant },
    Connected(OpenConnection),
}

struct OpenConnection {
    received_at: Instant,
    ping_deadline: Option<Instant>,
    /// [`PING_TIMEOUT`] plus an estimate of the round-trip time.
    ping_timeout: Duration,
    /// Until then, a ping may be queued behind a large request.
    transfer_deadline: Instant,
    frame: ClientFrame,
    frame_bytes: usize,
    coalescer: Coalescer,
}

impl OpenConnection {
    fn take_frame(&mut self, now: Instant) -> ClientFrame {
        self.frame_bytes = 0;
        self.coalescer.handle_sent_frame(now, self.frame.requests[0].0);
        mem::take(&mut self.frame)
    }
}

struct Connection {
    state: State,
    /// Failures since the last frame from this node.
    failure_count: u32,
    /// When a ping timed out, unless the node has been connected since.
    timed_out_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Connections {
    connections: BTreeMap<NodeId, Connection>,
    nodes_with_frames: Vec<NodeId>,
    /// When the first frame that is waiting for more requests is due.
    pub next_flush_at: Option<Instant>,
    pub actions: Vec<Action>,
    pub slow_link: SlowLinkAllowance,
}

impl Connections {
    /// Starts connecting to `node` unless it is connected, connecting or backing off.
    pub fn request_connection(&mut self, now: Instant, node: NodeId) -> Availability {
        let connection = self.connections.entry(node).or_insert_with(|| Connection {
            state: State::Disconnected { retry_at: now },
            failure_count: 0,
            timed_out_at: None,
        });
        if matches!(connection.state, State::Disconnected { retry_at } if retry_at <= now) {
            connection.state = State::Connecting { started_at: now };
            self.actions.push(Action::Connect(node));
        }
        match connection.state {
            State::Connected(_) => Availability::Connected,
            State::Connecting { started_at }
                if connection.failure_count == 0 && now < started_at + FIRST_CONNECT_WAIT =>
            {
                Availability::Connecting
            }
            _ => Availability::Unavailable,
        }
    }

    pub fn iter_connected_nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        let is_connected =
            |connection: &Connection| matches!(connection.state, State::Connected(_));
        self.connections.iter().filter(move |entry| is_connected(entry.1)).map(|(node, _)| *node)
    }

    pub fn handle_connected(&mut self, now: Instant, node: NodeId) {
        let Some(connection) = self.connections.get_mut(&node) else { return };
        let State::Connecting { started_at } = connection.state else { return };
        if let Some(timed_out_at) = connection.timed_out_at.take() {
            self.slow_link.handle_reconnection(now, timed_out_at);
        }
        connection.state = State::Connected(OpenConnection {
            received_at: now,
            ping_deadline: None,
            // The handshake takes three round trips. A longer one means that the node was paused.
            ping_timeout: PING_TIMEOUT + ((now - started_at) / 3).min(PING_TIMEOUT),
            transfer_deadline: now,
            frame: ClientFrame::default(),
            frame_bytes: 0,
            coalescer: Coalescer::new(now),
        });
    }

    pub fn handle_frame(&mut self, now: Instant, node: NodeId, frame: &ServerFrame) {
        if let Some(Connection { state: State::Connected(open), failure_count, .. }) =
            self.connections.get_mut(&node)
        {
            if open.ping_deadline.is_some_and(|deadline| now >= deadline) {
                self.slow_link.renew(now);
            }
            (open.received_at, open.ping_deadline, *failure_count) = (now, None, 0);
            frame.responses.iter().for_each(|(id, _)| open.coalescer.handle_response(now, *id));
        }
    }

    /// Returns whether the connection had been established.
    pub fn handle_disconnected(&mut self, now: Instant, node: NodeId) -> bool {
        let Some(connection) = self.connections.get_mut(&node) else { return false };
        let delay =
            compute_backoff(MIN_RECONNECT_DELAY, connection.failure_count, MAX_RECONNECT_DELAY);
        connection.failure_count = connection.failure_count.saturating_add(1);
        let state =
            mem::replace(&mut connection.state, State::Disconnected { retry_at: now + delay });
        matches!(state, State::Connected(_))
    }

    /// Pings `node` if it is silent. Returns `false` if a ping has timed out.
    pub fn check_liveness(&mut self, now: Instant, node: NodeId) -> bool {
        let Some(open) = find_open_connection(&mut self.connections, node) else { return true };
        if open.ping_deadline.is_none() && now >= open.received_at + PING_INTERVAL {
            open.ping_deadline = Some(now.max(open.transfer_deadline) + open.ping_timeout);
            self.actions.push(Action::Send(node, ClientFrame::default()));
        }
        let allowance = self.slow_link.get_duration(now);
        let is_alive = open.ping_deadline.is_none_or(|deadline| now < deadline + allowance);
        if !is_alive {
            self.connections.get_mut(&node).expect("it is open").timed_out_at = Some(now);
        }
        is_alive
    }

    /// Adds a request of about `size` bytes to the next frame for `node`, which is connected.
    pub fn push_request(
        &mut self,
        now: Instant,
        node: NodeId,
        request: (u64, ClientRequest),
        size: usize,
    ) {
        let open = find_open_connection(&mut self.connections, node).expect("node is connected");
        if open.frame.requests.is_empty() && !self.nodes_with_frames.contains(&node) {
            self.nodes_with_frames.push(node);
        }
        open.frame.requests.push(request);
        open.frame_bytes += size;
        open.coalescer.handle_request(now);
        if open.frame_bytes >= TARGET_FRAME_BYTES {
            open.transfer_deadline =
                open.transfer_deadline.max(now + compute_transfer_allowance(size));
            self.actions.push(Action::Send(node, open.take_frame(now)));
        }
    }

    pub fn flush_frames(&mut self, now: Instant) {
        self.next_flush_at = None;
        self.nodes_with_frames.retain(|&node| {
            let Some(open) = find_open_connection(&mut self.connections, node) else {
                return false;
            };
            let request_count = open.frame.requests.len();
            if request_count == 0 {
                return false;
            }
            let deadline =
                open.coalescer.get_send_deadline(request_count).filter(|&time| now < time);
            if deadline.is_none() {
                self.actions.push(Action::Send(node, open.take_frame(now)));
            }
            self.next_flush_at = self.next_flush_at.into_iter().chain(deadline).min();
            deadline.is_some()
        });
    }
}

fn find_open_connection(
    connections: &mut BTreeMap<NodeId, Connection>,
    node: NodeId,
) -> Option<&mut OpenConnection> {
    match &mut connections.get_mut(&node)?.state {
        State::Connected(open) => Some(open),
        _ => None,
    }
}
