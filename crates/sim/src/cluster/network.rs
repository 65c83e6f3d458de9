//! Packets in transit between nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use rand::Rng;
use vatwork_types::{MonotonicTime, NodeId};

use super::Delay;

/// Long enough for a packet to outlive the term and the process that sent it.
const REORDERING_DELAY: Delay = Delay::new(Duration::from_micros(100), Duration::from_secs(3));

#[derive(Clone)]
pub(super) struct Packet {
    pub sender: NodeId,
    pub receiver: NodeId,
    pub payload: Bytes,
}

/// The probability of each fault, for one packet.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketFaults {
    pub loss: f64,
    pub duplication: f64,
    pub reordering: f64,
}

#[derive(Default)]
pub struct Network {
    /// Pairs of sender and receiver.
    pub blocked_links: BTreeSet<(NodeId, NodeId)>,
    pub packet_faults: PacketFaults,
    /// Added to every packet of a sender.
    pub send_delays: BTreeMap<NodeId, Duration>,
    /// Added to every packet from a sender to a receiver.
    pub link_delays: BTreeMap<(NodeId, NodeId), Duration>,
    /// The bandwidth of each link, whose queue is unbounded. `None` is unlimited.
    pub link_bytes_per_second: Option<u64>,
    /// By arrival time, then in send order.
    packets: BTreeMap<(MonotonicTime, u64), Packet>,
    packet_count: u64,
    /// Keeps the packets of each link in order, apart from those that are chosen for reordering.
    last_arrival_times: BTreeMap<(NodeId, NodeId), MonotonicTime>,
}

impl Network {
    pub(super) fn send_packet(
        &mut self,
        packet: Packet,
        arrival_time: MonotonicTime,
        random: &mut impl Rng,
    ) {
        assert!(packet.payload.len() <= vatwork_host::MAX_PACKET_BYTES, "a peer would refuse it");
        let PacketFaults { loss, duplication, reordering } = self.packet_faults;
        if random.random_bool(loss) {
            return;
        }
        let arrival_time = arrival_time
            + self.send_delays.get(&packet.sender).copied().unwrap_or_default()
            + self.link_delays.get(&(packet.sender, packet.receiver)).copied().unwrap_or_default();
        let is_reordered = random.random_bool(reordering);
        if is_reordered || random.random_bool(duplication) {
            self.insert_packet(packet.clone(), arrival_time + REORDERING_DELAY.sample(random));
        }
        if !is_reordered {
            let last_time =
                self.last_arrival_times.entry((packet.sender, packet.receiver)).or_default();
            let byte_count = packet.payload.len() as u64;
            let transfer_us =
                self.link_bytes_per_second.map_or(0, |rate| byte_count * 1_000_000 / rate);
            let ordered_time = arrival_time.max(*last_time) + Duration::from_micros(transfer_us);
            *last_time = ordered_time;
            self.insert_packet(packet, ordered_time);
        }
    }

    fn insert_packet(&mut self, packet: Packet, arrival_time: MonotonicTime) {
        self.packet_count += 1;
        self.packets.insert((arrival_time, self.packet_count), packet);
    }

    pub(super) fn get_next_arrival_time(&self) -> Option<MonotonicTime> {
        self.packets.first_key_value().map(|((time, _), _)| *time)
    }

    /// By this time, every packet that is now in transit has arrived.
    pub fn get_last_arrival_time(&self) -> Option<MonotonicTime> {
        self.packets.last_key_value().map(|((time, _), _)| *time)
    }

    pub(super) fn pop_arrived_packet(&mut self, time: MonotonicTime) -> Option<Packet> {
        loop {
            let packet = self.packets.first_entry().filter(|entry| entry.key().0 <= time)?.remove();
            if !self.blocked_links.contains(&(packet.sender, packet.receiver)) {
                return Some(packet);
            }
        }
    }
}
