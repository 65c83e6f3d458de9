//! The failure detector's timeout for one peer, which grows while it keeps expiring wrongly.
//!
//! A node sends no heartbeat during a long step. With a fixed timeout, a message whose step exceeds
//! it would depose one leader after another, and never commit. See `journal/design/election-livelock.md`.

use std::time::Duration;

use crate::count_ticks;

/// A peer is down after 600 to 750 ms of silence.
const BASE_TICK_COUNT: u32 = 5;
/// 24 s. A longer silence is an outage, which no timeout would have covered.
const MAX_TICK_COUNT: u32 = BASE_TICK_COUNT << 5;
/// This many false suspicions leave the timeout unchanged, because pauses and partitions cause some.
const IGNORED_SUSPICION_COUNT: u32 = 2;
/// The timeout returns to its base after this long without a silence of `BASE_TICK_COUNT`.
const RESET_TICK_COUNT: u32 = count_ticks(Duration::from_secs(60));

#[derive(Default)]
pub struct PeerTimeout {
    false_suspicion_count: u32,
    ticks_until_reset: u32,
}

impl PeerTimeout {
    pub fn get_tick_count(&self) -> u32 {
        let exponent = self.false_suspicion_count.saturating_sub(IGNORED_SUSPICION_COUNT);
        BASE_TICK_COUNT << exponent.min((MAX_TICK_COUNT / BASE_TICK_COUNT).ilog2())
    }

    /// The same process has sent a packet after `silent_tick_count` ticks without one.
    pub fn record_silence(&mut self, silent_tick_count: u32) {
        if (BASE_TICK_COUNT..MAX_TICK_COUNT).contains(&silent_tick_count) {
            self.false_suspicion_count += u32::from(silent_tick_count >= self.get_tick_count());
            self.ticks_until_reset = RESET_TICK_COUNT;
        }
    }

    pub fn handle_tick(&mut self) {
        self.ticks_until_reset = self.ticks_until_reset.saturating_sub(1);
        if self.ticks_until_reset == 0 {
            self.false_suspicion_count = 0;
        }
    }
}
