//! Liveness of peers, and the coalescing of messages into packets.
//!
//! Only *monitored* peers, which share a group with this node, get periodic heartbeats. Any other
//! peer is probed only while a reply is due, so the cost follows the traffic and not the size of
//! the cluster. Every packet counts as a heartbeat.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use bytes::Bytes;
use vatwork_types::{DiskSpace, MonotonicTime, NodeId, format::FormatVersion};

use crate::{
    BuildFormats, HostConfig, TICK_INTERVAL,
    batching::{BatchingIntervals, PacketBudget, PacketClass},
    count_ticks,
    outbox::Outbox,
    relays::FrameLoad,
    round_trips::RoundTripMeter,
    wire::{Header, PacketVersions, PeerMessage},
};

/// A peer is probed after 300 to 450 ms of silence, which is longer than a kernel delays an
/// acknowledgement.
const PROBE_TICK_COUNT: u32 = 3;
/// A peer is down after 600 to 750 ms of silence.
const TIMEOUT_TICK_COUNT: u32 = 5;
const IDLE_TICK_COUNT: u32 = count_ticks(Duration::from_secs(60));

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
    /// Messages from the peer, or for it, were lost.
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
    /// Ticks since the last packet in either direction.
    idle_tick_count: u32,
    received_sequence: u64,
    last_send_time: MonotonicTime,
    requests_reply: bool,
    outbox: Outbox,
    requested_intervals: BatchingIntervals,
    /// When the next packet is due. It may be in the past.
    send_time: Option<MonotonicTime>,
}

impl Peer {
    fn is_timed_out(&self) -> bool {
        self.silent_tick_count >= TIMEOUT_TICK_COUNT
    }
}

#[derive(Default)]
pub struct Peers {
    peers: BTreeMap<NodeId, Peer>,
    /// The `send_time` of each peer that has one.
    send_queue: BTreeSet<(MonotonicTime, NodeId)>,
    events: VecDeque<(NodeId, PeerEvent)>,
    /// Every packet reports these two.
    pub own_disk_space: DiskSpace,
    pub own_starvation_percent: u8,
    packet_budget: PacketBudget,
    /// As of the last turn.
    own_intervals: BatchingIntervals,
}

impl Peers {
    pub fn get_liveness(&self, node: NodeId) -> Liveness {
        self.peers.get(&node).map_or(Liveness::Unknown, |peer| peer.liveness)
    }

    pub fn get_starvation_percent(&self, node: NodeId) -> u8 {
        self.peers.get(&node).map_or(0, |peer| peer.starvation_percent)
    }

    pub fn get_frame_load(&self) -> FrameLoad {
        FrameLoad {
            batching_interval: self.own_intervals.get_interval(PacketClass::ForegroundFrames),
            round_trip_time: self.get_round_trip_time(),
            packet_period: self.packet_budget.get_packet_period(),
        }
    }

    /// Whether the last packet of `node` asked for an interval between foreground frames.
    pub fn is_short_of_packets(&self, node: NodeId) -> bool {
        let intervals =
            self.peers.get(&node).map(|peer| peer.requested_intervals).unwrap_or_default();
        !intervals.get_interval(PacketClass::ForegroundFrames).is_zero()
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

    /// Zero without recent packets.
    pub fn get_peer_round_trip_time(&self, node: NodeId) -> Duration {
        let peer = self.peers.get(&node);
        peer.and_then(|peer| peer.round_trips.get_round_trip_time()).unwrap_or_default()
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

    /// `node` has already failed to reply for `duration`, on a path other than its link.
    pub fn record_silence(&mut self, node: NodeId, duration: Duration) {
        let peer = self.get_peer(node);
        peer.silent_tick_count = peer.silent_tick_count.max(count_ticks(duration));
        self.send_probe(node);
    }

    /// A frame for `node` goes through a relay. It must not overtake those that wait for the link.
    pub fn handle_indirect_traffic(&mut self, node: NodeId) {
        let peer = self.get_peer(node);
        peer.idle_tick_count = 0;
        if peer.send_time.is_some() {
            self.send_heartbeat(node);
        }
    }

    pub fn send_probe(&mut self, node: NodeId) {
        self.expect_reply(node);
        self.get_peer(node).requests_reply = true;
        self.send_heartbeat(node);
    }

    /// Ensures that `node` gets a packet in this turn.
    pub fn send_heartbeat(&mut self, node: NodeId) {
        self.update_outbox(node, Outbox::request_packet);
    }

    pub fn send_message(&mut self, node: NodeId, message: &PeerMessage) {
        self.update_outbox(node, |outbox| outbox.push_message(message));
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
        }
        let has_gap = header.sequence.saturating_sub(peer.received_sequence) > 1;
        peer.received_sequence = peer.received_sequence.max(header.sequence);
        peer.disk_space = header.disk_space;
        peer.round_trips.handle_timestamps(now, header.timestamps);
        let transit_us = peer.round_trips.get_inbound_transit_us();
        peer.requested_intervals = header.batching_intervals;
        peer.is_reply_pending = false;
        peer.silent_tick_count = 0;
        peer.idle_tick_count = 0;

        let percent = header.starvation_percent;
        if mem::replace(&mut peer.starvation_percent, percent) != percent {
            self.events.push_back((node, PeerEvent::StarvationChanged { percent }));
        }
        self.packet_budget.count_packet(now, header.class);
        self.update_outbox(node, |outbox| {
            outbox.handle_acknowledgement(now, header.acknowledged_sequence, transit_us)
        });
        if has_restarted {
            self.events.push_back((node, PeerEvent::Restarted));
        }
        if has_gap {
            self.report_loss(node);
        }
        if header.requests_reply || header.is_receiver_timed_out || was_timed_out {
            self.send_heartbeat(node);
        }
        let up = Liveness::Up { boot_id: header.boot_id };
        self.set_liveness(node, if header.is_receiver_timed_out { Liveness::Down } else { up });
    }

    fn report_loss(&mut self, node: NodeId) {
        self.events.push_back((node, PeerEvent::PacketsLost));
        self.send_message(node, &PeerMessage::PacketsLost);
    }

    /// Marks `node` as down without waiting for the rest of its timeout.
    pub fn expire_timeout(&mut self, node: NodeId) {
        let peer = self.get_peer(node);
        peer.silent_tick_count = peer.silent_tick_count.max(TIMEOUT_TICK_COUNT);
        peer.is_reply_pending = false;
        self.set_liveness(node, Liveness::Down);
    }

    pub fn handle_tick(&mut self, now: MonotonicTime, config: &HostConfig) {
        self.packet_budget.handle_tick(now, config.read_thread_cpu_time, config.machine_probes);
        let active_peers = self
            .peers
            .iter()
            .filter(|(_, peer)| peer.idle_tick_count < IDLE_TICK_COUNT || peer.is_reply_pending);
        for node in active_peers.map(|(&node, _)| node).collect::<Vec<_>>() {
            self.advance_outbox_timers(node);
            self.advance_timers(now, node);
        }
    }

    fn advance_outbox_timers(&mut self, node: NodeId) {
        let outbox = &mut self.get_peer(node).outbox;
        outbox.handle_tick();
        let (has_backlog, has_loss) = (outbox.has_backlog(), outbox.take_loss());
        // Otherwise the loss of a whole window, or of its acknowledgement, would stall the backlog.
        if has_backlog {
            self.send_probe(node);
        }
        if has_loss {
            self.report_loss(node);
        }
    }

    fn advance_timers(&mut self, now: MonotonicTime, node: NodeId) {
        let peer = self.get_peer(node);
        peer.round_trips.handle_tick();
        if !peer.is_monitored && !peer.is_reply_pending {
            peer.idle_tick_count += 1;
            if peer.idle_tick_count == IDLE_TICK_COUNT {
                peer.silent_tick_count = 0;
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
        let mut packets = Vec::new();
        self.own_intervals = self.packet_budget.get_intervals(now);
        while let Some(&(_, node)) = self.send_queue.first().filter(|(time, _)| *time <= now) {
            self.send_queue.pop_first();
            let peer = self.peers.get_mut(&node).expect("peers are never removed");
            let header = Header {
                versions: PacketVersions { version, newest_version: formats.newest_version },
                boot_id,
                acknowledged_sequence: peer.received_sequence,
                map_version,
                disk_space: self.own_disk_space,
                timestamps: peer.round_trips.create_timestamps(now),
                starvation_percent: self.own_starvation_percent,
                batching_intervals: self.own_intervals,
                requests_reply: mem::take(&mut peer.requests_reply),
                is_receiver_timed_out: peer.is_timed_out(),
                ..Header::default()
            };
            self.packet_budget.count_packet(now, peer.outbox.get_class().unwrap_or_default());
            let emit_packet = &mut |packet| packets.push((node, packet));
            peer.outbox.seal_packets(now, header, formats, emit_packet);
            (peer.send_time, peer.last_send_time, peer.idle_tick_count) = (None, now, 0);
        }
        packets
    }

    /// When the first packet that [`Self::take_packets`] has held back is due.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.send_queue.first().map(|&(send_time, _)| send_time)
    }

    fn get_peer(&mut self, node: NodeId) -> &mut Peer {
        self.peers.entry(node).or_default()
    }

    /// Calls `update`, and advances the peer's `send_time` if the outbox has become more urgent.
    fn update_outbox(&mut self, node: NodeId, update: impl FnOnce(&mut Outbox)) {
        let peer = self.peers.entry(node).or_default();
        update(&mut peer.outbox);
        let Some(class) = peer.outbox.get_class() else { return };
        let interval = self.own_intervals.compute_link_interval(peer.requested_intervals, class);
        let send_time = peer.last_send_time + interval;
        if peer.send_time.is_none_or(|previous_time| send_time < previous_time) {
            if let Some(previous_time) = peer.send_time.replace(send_time) {
                self.send_queue.remove(&(previous_time, node));
            }
            self.send_queue.insert((send_time, node));
        }
    }

    fn set_liveness(&mut self, node: NodeId, liveness: Liveness) {
        if mem::replace(&mut self.get_peer(node).liveness, liveness) != liveness {
            self.events.push_back((node, PeerEvent::LivenessChanged(liveness)));
        }
    }
}
