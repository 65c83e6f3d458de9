//! Trades latency for fewer packets, on a node whose frames to many peers use up its CPU.
//!
//! Such a node is *saturated*. Its leaders then make fewer and larger entries, and if its packet
//! rate stays high, it spaces the packets that hold nothing but frames. See `journal/headroom.md`.

use std::{mem, time::Duration};

use vatwork_types::MonotonicTime;

use crate::{TICK_INTERVAL, count_ticks};

/// Packets per second to peers that share no group with this node, at which saturation starts and
/// ends. Frames to the other peers travel with appends.
const SATURATION_START_RATE: u64 = 800;
const SATURATION_END_RATE: u64 = 500;
/// How long a rate must last to start or end saturation.
const TRANSITION_TICK_COUNT: u32 = count_ticks(Duration::from_secs(1));
/// Packets per second to all peers, above which a saturated node increases the spacing.
const SPACING_RATE: u64 = 1700;
const MAX_SPACING: Duration = Duration::from_millis(12);
/// The change of the spacing at each tick.
const SPACING_STEP: Duration = Duration::from_millis(1);
/// A packet of this size amortizes its fixed cost.
const FULL_PACKET_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct FramePacer {
    is_saturated: bool,
    /// Consecutive ticks whose rate contradicted `is_saturated`.
    transition_tick_count: u32,
    spacing: Duration,
    /// These two count from the last tick.
    packet_count: u64,
    unshared_packet_count: u64,
}

impl FramePacer {
    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    pub fn count_packet(&mut self, peer_shares_group: bool) {
        self.packet_count += 1;
        self.unshared_packet_count += u64::from(!peer_shares_group);
    }

    pub fn handle_tick(&mut self) {
        let take_rate = |count| mem::take::<u64>(count) * 1000 / TICK_INTERVAL.as_millis() as u64;
        let threshold = if self.is_saturated { SATURATION_END_RATE } else { SATURATION_START_RATE };
        self.transition_tick_count += 1;
        if (take_rate(&mut self.unshared_packet_count) > threshold) == self.is_saturated {
            self.transition_tick_count = 0;
        } else if self.transition_tick_count == TRANSITION_TICK_COUNT {
            (self.is_saturated, self.transition_tick_count) = (!self.is_saturated, 0);
        }
        self.spacing = match take_rate(&mut self.packet_count) > SPACING_RATE && self.is_saturated {
            true => (self.spacing + SPACING_STEP).min(MAX_SPACING),
            false => self.spacing.saturating_sub(SPACING_STEP),
        };
    }

    /// When a packet that holds nothing but frames may leave.
    pub fn get_send_time(
        &self,
        last_send_time: MonotonicTime,
        packet_bytes: usize,
    ) -> MonotonicTime {
        last_send_time
            + if packet_bytes < FULL_PACKET_BYTES { self.spacing } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use vatwork_types::{NodeId, ShardId};

    use super::*;
    use crate::BuildFormats;
    use crate::{
        peers::Peers,
        wire::{HEADER_BYTES, LeaderInput, PeerMessage, decode_messages},
    };
    use vatwork_types::format::FormatVersion;

    fn send_frame(peers: &mut Peers, node: u32) {
        let (shard, payload) = (ShardId(1), Bytes::new());
        let input =
            LeaderInput::Frame { source: shard, payload, expects_reply: false, cuts: Vec::new() };
        peers.send_message(NodeId(node), &PeerMessage::Input { shard, input, may_relay: false });
    }

    /// The number of messages in each packet that leaves.
    fn take_message_counts(peers: &mut Peers, now: MonotonicTime) -> Vec<usize> {
        let packets =
            peers.take_packets(now, 1, 1, (&BuildFormats::CURRENT, FormatVersion::CURRENT));
        packets
            .iter()
            .map(|(_, packet)| decode_messages(&packet[HEADER_BYTES..]).unwrap().len())
            .collect()
    }

    fn run_ticks(peers: &mut Peers, now: &mut MonotonicTime, tick_count: u32, peer_count: u32) {
        for _ in 0..tick_count {
            *now = *now + TICK_INTERVAL;
            (0..peer_count).for_each(|node| send_frame(peers, node));
            assert_eq!(take_message_counts(peers, *now).len(), peer_count as usize);
            peers.handle_tick(*now);
        }
    }

    #[test]
    fn frames_share_packets_only_while_a_high_packet_rate_lasts() {
        let (peers, mut now) = (&mut Peers::default(), MonotonicTime::default());
        run_ticks(peers, &mut now, TRANSITION_TICK_COUNT - 1, 300);
        assert!(!peers.is_saturated());
        run_ticks(peers, &mut now, 20, 300);
        for _ in 0..2 {
            send_frame(peers, 0);
            assert!(take_message_counts(peers, now).is_empty());
        }
        now = now + MAX_SPACING;
        assert_eq!(peers.get_next_deadline(), Some(now));
        assert_eq!(take_message_counts(peers, now), [2]);

        // Any other message takes the waiting frames with it.
        send_frame(peers, 0);
        peers.send_message(NodeId(0), &PeerMessage::PacketsLost);
        assert_eq!(take_message_counts(peers, now), [2]);

        run_ticks(peers, &mut now, 20, 1);
        assert!(!peers.is_saturated());
        send_frame(peers, 0);
        assert_eq!(take_message_counts(peers, now), [1]);
    }
}
