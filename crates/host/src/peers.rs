//! Liveness of peers, and the coalescing of messages into packets.
//!
//! Only *monitored* peers, which share a group with this node, get periodic heartbeats. Any other
//! peer is probed only while a reply is due, so the cost follows the traffic and not the size of
//! the cluster. Every packet counts as a heartbeat.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use bytes::Bytes;
use vatwork_types::{DiskSpace, MonotonicTime, NodeId, format::FormatVersion};

use crate::{
    BuildFormats, TICK_INTERVAL, count_ticks,
    fragments::{FragmentPosition, seal_packets},
    frame_pacer::FramePacer,
    peer_timeout::PeerTimeout,
    round_trips::RoundTripMeter,
    wire::{HEADER_BYTES, Header, LeaderInput, MAX_PACKET_BYTES, PacketVersions, PeerMessage},
};

/// A peer is probed after 300 to 450 ms of silence, which is longer than a kernel delays an
/// acknowledgement.
const PROBE_TICK_COUNT: u32 = 3;
const IDLE_TICK_COUNT: u32 = count_ticks(Duration::from_secs(60));
/// Leaves room for one more full append, so that ordinary packets are not fragmented.
const TARGET_PACKET_BYTES: usize = MAX_PACKET_BYTES / 4;
const INITIAL_PACKET_CAPACITY: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Liveness {
    /// There has been no recent traffic.
    #[default]
    Unknown,
    /// Packets pass in both directions.
    Up {
        boot_id: u64,
    },
    Down,
}

#[derive(Debug, PartialEq, Eq)]
pub enum PeerEvent {
    LivenessChanged(Liveness),
    /// The peer has a new boot ID, so it leads nothing that it led before.
    Restarted,
    /// The connection can be closed.
    BecameIdle,
    /// Packets from the peer were lost.
    PacketsLost,
    StarvationChanged {
        percent: u8,
    },
}

#[derive(Default)]
struct Peer {
    liveness: Liveness,
    last_boot_id: Option<u64>,
    disk_space: DiskSpace,
    starvation_percent: u8,
    round_trips: RoundTripMeter,
    is_monitored: bool,
    is_reply_pending: bool,
    /// Ticks since the last packet from the peer, while it is monitored or a reply is pending.
    silent_tick_count: u32,
    timeout: PeerTimeout,
    /// Ticks since the last packet in either direction.
    idle_tick_count: u32,
    received_sequence: u64,
    sent_sequence: u64,
    last_send_time: MonotonicTime,
    requests_reply: bool,
    /// Packets of this turn, with space for their headers.
    packets: Vec<Vec<u8>>,
    /// Whether `packets` holds anything but frames.
    is_urgent: bool,
}

impl Peer {
    fn is_timed_out(&self) -> bool {
        self.silent_tick_count >= self.timeout.get_tick_count()
    }
}

#[derive(Default)]
pub struct Peers {
    peers: BTreeMap<NodeId, Peer>,
    /// The peers whose `packets` is not empty.
    pending_peers: Vec<NodeId>,
    events: VecDeque<(NodeId, PeerEvent)>,
    /// Every packet reports these two.
    pub own_disk_space: DiskSpace,
    pub own_starvation_percent: u8,
    pacer: FramePacer,
}

impl Peers {
    pub fn get_liveness(&self, node: NodeId) -> Liveness {
        self.peers.get(&node).map_or(Liveness::Unknown, |peer| peer.liveness)
    }

    pub fn is_saturated(&self) -> bool {
        self.pacer.is_saturated()
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        matches!(self.get_liveness(node), Liveness::Up { .. })
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.get_liveness(node) == Liveness::Down
    }

    /// The peers with recent traffic, and whether each is up.
    pub fn iter_active_peers(&self) -> impl Iterator<Item = (NodeId, bool)> {
        let active_peers = self.peers.iter().filter(|(_, peer)| peer.liveness != Liveness::Unknown);
        active_peers.map(|(&node, peer)| (node, peer.liveness != Liveness::Down))
    }

    /// The disks of the monitored peers that are up.
    pub fn iter_disk_spaces(&self) -> impl Iterator<Item = (NodeId, DiskSpace)> {
        let live_peers = self.iter_monitored_peers().filter(|node| self.is_up(*node));
        live_peers.map(|node| (node, self.peers[&node].disk_space))
    }

    /// The lower median over the monitored peers, which one slow peer of two does not raise. A peer
    /// without recent packets counts as zero.
    pub fn get_round_trip_time(&self) -> Duration {
        let monitored_peers = self.peers.values().filter(|peer| peer.is_monitored);
        let mut times =
            Vec::from_iter(monitored_peers.map(|peer| peer.round_trips.get_round_trip_time()));
        times.sort_unstable();
        times.get(times.len().saturating_sub(1) / 2).copied().flatten().unwrap_or_default()
    }

    pub fn iter_monitored_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.is_monitored).map(|(&node, _)| node)
    }

    pub fn set_monitored_peers(&mut self, nodes: &BTreeSet<NodeId>) {
        for (node, peer) in &mut self.peers {
            peer.is_monitored &= nodes.contains(node);
        }
        for &node in nodes {
            if !mem::replace(&mut self.get_peer(node).is_monitored, true) {
                self.send_probe(node);
            }
        }
    }

    /// Makes `node` time out unless it sends a packet, spontaneously or after a probe.
    pub fn expect_reply(&mut self, node: NodeId) {
        self.get_peer(node).is_reply_pending = true;
    }

    pub fn send_probe(&mut self, node: NodeId) {
        self.expect_reply(node);
        self.get_peer(node).requests_reply = true;
        self.send_heartbeat(node);
    }

    /// Ensures that `node` gets a packet in this turn.
    pub fn send_heartbeat(&mut self, node: NodeId) {
        self.get_open_packet(node, true);
    }

    pub fn send_message(&mut self, node: NodeId, message: &PeerMessage) {
        let is_frame =
            matches!(message, PeerMessage::Input { input: LeaderInput::Frame { .. }, .. });
        postcard::to_io(message, self.get_open_packet(node, !is_frame))
            .expect("peer messages are serializable");
    }

    /// Sends `message` to every peer that is up.
    pub fn broadcast_message(&mut self, message: &PeerMessage) {
        let live_peers: Vec<_> = self.iter_active_peers().filter(|&(_, is_up)| is_up).collect();
        for (node, _) in live_peers {
            self.send_message(node, message);
        }
    }

    pub fn handle_header(&mut self, now: MonotonicTime, node: NodeId, header: &Header) {
        let peer = self.get_peer(node);
        let was_timed_out = peer.is_timed_out();
        let previous_boot_id = peer.last_boot_id.replace(header.boot_id);
        let has_restarted = previous_boot_id.is_some_and(|id| id != header.boot_id);
        if has_restarted {
            peer.received_sequence = 0;
            peer.timeout = PeerTimeout::default();
        } else if peer.is_monitored && previous_boot_id.is_some() {
            peer.timeout.record_silence(peer.silent_tick_count);
        }
        let has_gap = header.sequence.saturating_sub(peer.received_sequence) > 1;
        peer.received_sequence = peer.received_sequence.max(header.sequence);
        peer.disk_space = header.disk_space;
        peer.round_trips.handle_timestamps(now, header.timestamps);
        peer.is_reply_pending = false;
        peer.silent_tick_count = 0;
        peer.idle_tick_count = 0;

        let percent = header.starvation_percent;
        if mem::replace(&mut peer.starvation_percent, percent) != percent {
            self.events.push_back((node, PeerEvent::StarvationChanged { percent }));
        }
        if has_restarted {
            self.events.push_back((node, PeerEvent::Restarted));
        }
        if has_gap {
            self.events.push_back((node, PeerEvent::PacketsLost));
            self.send_message(node, &PeerMessage::PacketsLost);
        }
        if header.requests_reply || header.is_receiver_timed_out || was_timed_out {
            self.send_heartbeat(node);
        }
        let up = Liveness::Up { boot_id: header.boot_id };
        self.set_liveness(node, if header.is_receiver_timed_out { Liveness::Down } else { up });
    }

    /// Marks `node` as down without waiting for the rest of its timeout.
    pub fn expire_timeout(&mut self, node: NodeId) {
        let peer = self.get_peer(node);
        peer.silent_tick_count = peer.silent_tick_count.max(peer.timeout.get_tick_count());
        peer.is_reply_pending = false;
        self.set_liveness(node, Liveness::Down);
    }

    pub fn handle_tick(&mut self, now: MonotonicTime) {
        self.pacer.handle_tick();
        let active_peers = self
            .peers
            .iter()
            .filter(|(_, peer)| peer.idle_tick_count < IDLE_TICK_COUNT || peer.is_reply_pending);
        for node in active_peers.map(|(&node, _)| node).collect::<Vec<_>>() {
            self.advance_timers(now, node);
        }
    }

    fn advance_timers(&mut self, now: MonotonicTime, node: NodeId) {
        let peer = self.get_peer(node);
        peer.round_trips.handle_tick();
        peer.timeout.handle_tick();
        if !peer.is_monitored && !peer.is_reply_pending {
            peer.idle_tick_count += 1;
            if peer.idle_tick_count == IDLE_TICK_COUNT {
                peer.silent_tick_count = 0;
                peer.timeout = PeerTimeout::default();
                self.set_liveness(node, Liveness::Unknown);
                self.events.push_back((node, PeerEvent::BecameIdle));
            }
            return;
        }
        peer.silent_tick_count += 1;
        let is_timed_out = peer.is_timed_out();
        if peer.silent_tick_count >= PROBE_TICK_COUNT {
            self.send_probe(node);
        } else if peer.is_monitored && now.duration_since(peer.last_send_time) >= TICK_INTERVAL / 2
        {
            self.send_heartbeat(node);
        }
        if is_timed_out {
            self.expire_timeout(node);
        }
    }

    pub fn poll_event(&mut self) -> Option<(NodeId, PeerEvent)> {
        self.events.pop_front()
    }

    /// Completes and returns the packets of this turn.
    pub fn take_packets(
        &mut self,
        now: MonotonicTime,
        boot_id: u64,
        map_version: u64,
        (formats, version): (&BuildFormats, FormatVersion),
    ) -> Vec<(NodeId, Bytes)> {
        let mut packets = Vec::with_capacity(self.pending_peers.len());
        self.pending_peers.retain(|&node| {
            let peer = self.peers.get_mut(&node).expect("peers are never removed");
            if !peer.is_urgent
                && now < self.pacer.get_send_time(peer.last_send_time, peer.packets[0].len())
            {
                return true;
            }
            let mut header = Header {
                versions: PacketVersions { version, newest_version: formats.newest_version },
                boot_id,
                sequence: peer.sent_sequence,
                map_version,
                disk_space: self.own_disk_space,
                timestamps: peer.round_trips.create_timestamps(now),
                starvation_percent: self.own_starvation_percent,
                requests_reply: mem::take(&mut peer.requests_reply),
                is_receiver_timed_out: peer.is_timed_out(),
                fragment: FragmentPosition::Whole,
            };
            for mut buffer in peer.packets.drain(..) {
                if let Cow::Owned(payload) =
                    formats.convert_to_peer(version, &buffer[HEADER_BYTES..])
                {
                    buffer.splice(HEADER_BYTES.., payload);
                }
                seal_packets(&mut header, buffer, |packet| packets.push((node, packet)));
            }
            peer.sent_sequence = header.sequence;
            peer.last_send_time = now;
            peer.idle_tick_count = 0;
            peer.is_urgent = false;
            self.pacer.count_packet(peer.is_monitored);
            false
        });
        packets
    }

    /// When the first packet that [`Self::take_packets`] has held back is due.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let peers = self.pending_peers.iter().map(|node| &self.peers[node]);
        peers.map(|peer| self.pacer.get_send_time(peer.last_send_time, peer.packets[0].len())).min()
    }

    fn get_peer(&mut self, node: NodeId) -> &mut Peer {
        self.peers.entry(node).or_default()
    }

    fn get_open_packet(&mut self, node: NodeId, is_urgent: bool) -> &mut Vec<u8> {
        let peer = self.peers.entry(node).or_default();
        peer.is_urgent |= is_urgent;
        let packets = &mut peer.packets;
        if packets.is_empty() {
            self.pending_peers.push(node);
        }
        if packets.last().is_none_or(|packet| packet.len() >= TARGET_PACKET_BYTES) {
            let mut packet = Vec::with_capacity(INITIAL_PACKET_CAPACITY);
            packet.resize(HEADER_BYTES, 0);
            packets.push(packet);
        }
        packets.last_mut().expect("a packet is open")
    }

    fn set_liveness(&mut self, node: NodeId, liveness: Liveness) {
        if mem::replace(&mut self.get_peer(node).liveness, liveness) != liveness {
            self.events.push_back((node, PeerEvent::LivenessChanged(liveness)));
        }
    }
}
