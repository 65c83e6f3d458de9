//! The table of links. A link is an outgoing queue and the task that runs one connection; it is
//! created by the first packet for a peer or by an accepted connection, and ends with the connection.

use std::{collections::HashMap, io, sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    sync::mpsc::{self, UnboundedReceiver, UnboundedSender},
    task::JoinHandle,
    time::{self, Instant},
};
use vatwork_gateway::accept_connections;
use vatwork_types::NodeId;

use super::{
    authenticator::{Authenticator, PeerStream},
    framing::{ByteBudget, OutgoingBudget, OutgoingPacket, read_packets, write_packets},
};
use crate::{
    code_exchange::CodeServer,
    process::compute_connection_limits,
    threads::event::{Event, EventSender},
};

/// Per peer. Packets beyond it are dropped. The host's send window normally keeps far below it.
const OUTGOING_LIMIT_BYTES: usize = 32 << 20;
/// For all peers together. Beyond it, sockets are not read.
const INCOMING_LIMIT_BYTES: u32 = 16 << 20;
const MIN_DIAL_INTERVAL: Duration = Duration::from_millis(50);
/// After a failure to authenticate, which only a change of configuration ends.
const REJECTED_DIAL_INTERVAL: Duration = Duration::from_secs(2);
/// Two connections this close in time result from both nodes dialing.
const SIMULTANEOUS_DIAL_WINDOW: Duration = Duration::from_secs(2);

pub(crate) enum LinkEvent {
    Accepted { peer: NodeId, stream: PeerStream },
    Dialed { peer: NodeId, link_id: u64 },
    Closed { peer: NodeId, link_id: u64, result: io::Result<()> },
}

struct Link {
    id: u64,
    queue: UnboundedSender<OutgoingPacket>,
    budget: OutgoingBudget,
    phase: LinkPhase,
    task: JoinHandle<()>,
}

#[derive(Clone, Copy, PartialEq)]
enum LinkPhase {
    Dialing,
    Dialed(Instant),
    Accepted,
}

enum StreamSource {
    Dial { address: String, start_time: Instant },
    Accepted(PeerStream),
}

pub(crate) struct PeerLinks {
    context: TaskContext,
    links: HashMap<NodeId, Link>,
    next_dial_times: HashMap<NodeId, Instant>,
    next_link_id: u64,
    dropped_packet_count: u64,
}

#[derive(Clone)]
struct TaskContext {
    authenticator: Arc<Authenticator>,
    code_server: CodeServer,
    incoming_budget: ByteBudget,
    events: EventSender,
}

impl PeerLinks {
    /// Starts accepting connections from `listener`.
    pub(crate) fn start(
        authenticator: Arc<Authenticator>,
        code_server: CodeServer,
        listener: TcpListener,
        events: EventSender,
    ) -> Self {
        let incoming_budget = ByteBudget::new(INCOMING_LIMIT_BYTES);
        let context = TaskContext { authenticator, code_server, incoming_budget, events };
        tokio::spawn(context.clone().accept_connections(listener));
        Self {
            context,
            links: HashMap::new(),
            next_dial_times: HashMap::new(),
            next_link_id: 0,
            dropped_packet_count: 0,
        }
    }

    pub(crate) fn get_link_count(&self) -> usize {
        self.links.len()
    }

    pub(crate) fn get_dropped_packet_count(&self) -> u64 {
        self.dropped_packet_count
    }

    /// Queues `packet`, dialing `address` if there is no link to `peer`.
    pub(crate) fn send_packet(&mut self, peer: NodeId, address: Option<&str>, packet: Bytes) {
        if !self.links.contains_key(&peer) {
            self.dial_peer(peer, address);
        }
        let queued = self
            .links
            .get_mut(&peer)
            .and_then(|link| link.queue.send(link.budget.try_admit_packet(packet)?).ok());
        self.dropped_packet_count += u64::from(queued.is_none());
    }

    /// The connection ends after the queued packets.
    pub(crate) fn close_link(&mut self, peer: NodeId) {
        self.links.remove(&peer);
        self.next_dial_times.remove(&peer);
    }

    /// Waits until every established connection has written its queue and ended.
    pub(crate) async fn close_all_links(&mut self) {
        let established_links =
            self.links.drain().filter(|(_, link)| link.phase != LinkPhase::Dialing);
        for task in Vec::from_iter(established_links.map(|(_, link)| link.task)) {
            task.await.expect("a link task must not panic");
        }
    }

    /// Returns the peer if `event` shows that nothing listens at its address.
    pub(crate) fn handle_event<'a>(
        &mut self,
        event: LinkEvent,
        get_address: impl FnOnce(NodeId) -> Option<&'a str>,
    ) -> Option<NodeId> {
        match event {
            LinkEvent::Accepted { peer, stream } => self.adopt_connection(peer, stream),
            LinkEvent::Dialed { peer, link_id } => {
                self.get_link(peer, link_id)?.phase = LinkPhase::Dialed(Instant::now());
            }
            LinkEvent::Closed { peer, link_id, result } => {
                let phase = self.get_link(peer, link_id)?.phase;
                self.links.remove(&peer);
                let error = result.err()?;
                self.handle_failure(peer, get_address(peer), phase, &error);
                return (error.kind() == io::ErrorKind::ConnectionRefused).then_some(peer);
            }
        }
        None
    }

    fn get_link(&mut self, peer: NodeId, link_id: u64) -> Option<&mut Link> {
        self.links.get_mut(&peer).filter(|link| link.id == link_id)
    }

    fn handle_failure(
        &mut self,
        peer: NodeId,
        address: Option<&str>,
        phase: LinkPhase,
        error: &io::Error,
    ) {
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::warn!(%peer, address, %error, "peer connection was rejected");
            self.next_dial_times.insert(peer, Instant::now() + REJECTED_DIAL_INTERVAL);
        } else if phase == LinkPhase::Dialing {
            tracing::debug!(%peer, address, %error, "cannot connect to peer");
        } else {
            tracing::info!(%peer, %error, "peer connection ended");
            // A refusal then shows that the process has exited, long before a heartbeat timeout.
            self.dial_peer(peer, address);
        }
    }

    /// An accepted connection replaces the link, except that when both nodes dial at once, both
    /// keep the connection of the node with the lower ID.
    fn adopt_connection(&mut self, peer: NodeId, stream: PeerStream) {
        let is_duplicate = self.context.authenticator.get_local_node() < peer
            && self.links.get(&peer).is_some_and(|link| {
                matches!(link.phase, LinkPhase::Dialed(time) if time.elapsed() < SIMULTANEOUS_DIAL_WINDOW)
            });
        if !is_duplicate {
            self.create_link(peer, LinkPhase::Accepted, StreamSource::Accepted(stream));
        }
    }

    fn dial_peer(&mut self, peer: NodeId, address: Option<&str>) {
        let Some(address) = address.map(str::to_owned) else { return };
        let now = Instant::now();
        let start_time = self.next_dial_times.get(&peer).map_or(now, |&time| time.max(now));
        self.next_dial_times.insert(peer, start_time + MIN_DIAL_INTERVAL);
        self.create_link(peer, LinkPhase::Dialing, StreamSource::Dial { address, start_time });
    }

    fn create_link(&mut self, peer: NodeId, phase: LinkPhase, source: StreamSource) {
        let link_id = self.next_link_id;
        self.next_link_id += 1;
        let (queue, receiver) = mpsc::unbounded_channel();
        let context = self.context.clone();
        let task = tokio::spawn(async move {
            let result = context.run_connection(peer, link_id, source, receiver).await;
            context.events.send(Event::Link(LinkEvent::Closed { peer, link_id, result }));
        });
        let link = Link {
            id: link_id,
            queue,
            budget: OutgoingBudget::new(OUTGOING_LIMIT_BYTES),
            phase,
            task,
        };
        if let Some(replaced_link) = self.links.insert(peer, link) {
            replaced_link.task.abort();
        }
    }
}

impl TaskContext {
    /// An authenticated connection leaves its task, so only handshakes count toward the limit.
    async fn accept_connections(self, listener: TcpListener) {
        let max_handshake_count = compute_connection_limits().unauthenticated_count;
        accept_connections(listener, max_handshake_count, 0, Vec::new(), |socket, slot| {
            let (context, address) = (self.clone(), socket.peer_addr().ok());
            async move {
                if let Err(error) = context.accept_connection(socket).await {
                    // Anyone can cause this record. A misconfigured node logs a warning itself.
                    tracing::debug!(?address, %error, "refused a peer connection");
                }
                drop(slot);
            }
        })
        .await;
    }

    async fn accept_connection(&self, socket: TcpStream) -> io::Result<()> {
        let (peer, stream) = self.authenticator.accept_peer(socket).await?;
        if stream.get_ref().1.alpn_protocol().is_some() {
            return self.code_server.start_request(peer, stream);
        }
        let stream = Box::new(stream.into());
        self.events.send(Event::Link(LinkEvent::Accepted { peer, stream }));
        Ok(())
    }

    async fn run_connection(
        &self,
        peer: NodeId,
        link_id: u64,
        source: StreamSource,
        mut queue: UnboundedReceiver<OutgoingPacket>,
    ) -> io::Result<()> {
        let stream = match source {
            StreamSource::Accepted(stream) => stream,
            StreamSource::Dial { address, start_time } => {
                time::sleep_until(start_time).await;
                // Boxed, so that the handshake's state does not enlarge the long-lived task.
                let stream = Box::pin(self.authenticator.connect_peer(peer, &address)).await?;
                self.events.send(Event::Link(LinkEvent::Dialed { peer, link_id }));
                stream
            }
        };
        let (reader, mut writer) = tokio::io::split(stream);
        let deliver_packet = |packet| self.events.send(Event::Packet { peer, packet });
        tokio::select! {
            biased;
            result = write_packets(&mut writer, &mut queue) => result?,
            result = read_packets(reader, &self.incoming_budget, deliver_packet) => result?,
        }
        // One side chose to close, so a failure to confirm that is no reason to dial again.
        let _ = writer.shutdown().await;
        Ok(())
    }
}
