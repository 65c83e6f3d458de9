//! A network that delays, loses, duplicates and reorders encoded messages.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use vatwork_replication::Message;
use vatwork_types::NodeId;

#[derive(Default)]
pub struct Network {
    pub loss_probability: f64,
    pub duplication_probability: f64,
    pub max_extra_delay_ms: u64,
    /// Pairs of sender and receiver.
    pub blocked_links: BTreeSet<(NodeId, NodeId)>,
    pub message_count: u64,
    pub byte_count: u64,
    pub largest_message_size: usize,
    /// While it is `Some`, it receives a copy of every packet sent.
    pub recorded_packets: Option<Vec<Packet>>,
    /// By delivery time.
    packets: BTreeMap<u64, Vec<Packet>>,
}

#[derive(Clone)]
pub struct Packet {
    pub sender: NodeId,
    pub receiver: NodeId,
    pub encoded: Vec<u8>,
}

/// Long enough for a duplicate to outlive its sender's or receiver's process.
const MAX_DUPLICATE_DELAY_MS: u64 = 3000;

impl Network {
    pub fn send_message(
        &mut self,
        random: &mut ChaCha8Rng,
        now_ms: u64,
        (sender, receiver): (NodeId, NodeId),
        message: &Message,
    ) {
        assert_ne!(sender, receiver, "a node sent itself {message:?}");
        let packet = Packet { sender, receiver, encoded: postcard::to_stdvec(message).unwrap() };
        if let Some(recorded_packets) = &mut self.recorded_packets {
            recorded_packets.push(packet.clone());
        }
        self.message_count += 1;
        self.byte_count += packet.encoded.len() as u64;
        self.largest_message_size = self.largest_message_size.max(packet.encoded.len());
        if self.blocked_links.contains(&(sender, receiver))
            || random.random_bool(self.loss_probability)
        {
            return;
        }
        if random.random_bool(self.duplication_probability) {
            let delivery_ms = now_ms + random.random_range(1..=MAX_DUPLICATE_DELAY_MS);
            self.packets.entry(delivery_ms).or_default().push(packet.clone());
        }
        let delivery_ms = now_ms + 1 + random.random_range(0..=self.max_extra_delay_ms);
        self.packets.entry(delivery_ms).or_default().push(packet);
    }

    /// Delivers the recorded packets for `receiver` again, one in each step, even over blocked links.
    pub fn replay_packets(&mut self, now_ms: u64, receiver: NodeId) {
        let packets = self.recorded_packets.take().unwrap().into_iter();
        for (delivery_ms, packet) in
            (now_ms + 1..).zip(packets.filter(|packet| packet.receiver == receiver))
        {
            self.packets.entry(delivery_ms).or_default().push(packet);
        }
    }

    pub fn take_packets(&mut self, now_ms: u64) -> Vec<Packet> {
        self.packets.remove(&now_ms).unwrap_or_default()
    }
}
