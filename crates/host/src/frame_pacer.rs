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
