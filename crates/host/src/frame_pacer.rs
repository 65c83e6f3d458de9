//! Spaces a busy node's packets to each peer, so that frames between shards share packets.
//!
//! Only packets that hold nothing but frames wait, so no commit is delayed. See
//! `journal/headroom.md`.

use std::{mem, time::Duration};

use vatwork_types::MonotonicTime;

use crate::TICK_INTERVAL;

/// A node that sends fewer packets than this delays none.
const BUSY_PACKETS_PER_SECOND: u64 = 1500;
const MAX_SPACING: Duration = Duration::from_millis(12);
/// The change of the spacing at each tick.
const SPACING_STEP: Duration = Duration::from_millis(1);
/// A packet of this size amortizes its fixed cost.
const FULL_PACKET_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct FramePacer {
    spacing: Duration,
    /// Since the last tick.
    packet_count: u64,
}

impl FramePacer {
    pub fn count_packets(&mut self, count: usize) {
        self.packet_count += count as u64;
    }

    pub fn handle_tick(&mut self) {
        let rate = mem::take(&mut self.packet_count) * 1000 / TICK_INTERVAL.as_millis() as u64;
        self.spacing = match rate > BUSY_PACKETS_PER_SECOND {
            true => (self.spacing + SPACING_STEP).min(MAX_SPACING),
            false => self.spacing.saturating_sub(SPACING_STEP),
        };
    }

    pub fn get_send_time(
        &self,
        last_send_time: MonotonicTime,
        packet_bytes: usize,
    ) -> MonotonicTime {
        last_send_time
            + if packet_bytes < FULL_PACKET_BYTES { self.spacing } else { Duration::ZERO }
    }
}
