//! Measures the round-trip time to a peer from the packets that pass anyway.
//!
//! A packet's *transit time* is the receiver's clock at its arrival minus the sender's clock at its
//! departure. The offset between the two clocks cancels in the sum over both directions.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vatwork_types::MonotonicTime;

/// Microseconds modulo 2^32. The encoding has a fixed size.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timestamps {
    #[serde(with = "postcard::fixint::le")]
    send_time_us: u32,
    /// Of the latest packet in the opposite direction.
    #[serde(with = "postcard::fixint::le")]
    reverse_transit_us: u32,
}

#[derive(Default)]
pub struct RoundTripMeter {
    inbound_transit_us: u32,
    /// The shortest round trip in the current tick, and in the previous one.
    minimums: [Option<Duration>; 2],
}

fn truncate_time(time: MonotonicTime) -> u32 {
    time.duration_since(MonotonicTime::default()).as_micros() as u32
}

impl RoundTripMeter {
    pub fn create_timestamps(&self, now: MonotonicTime) -> Timestamps {
        Timestamps { send_time_us: truncate_time(now), reverse_transit_us: self.inbound_transit_us }
    }

    /// The sample is arbitrary until the peer has received a packet from this process.
    pub fn handle_timestamps(&mut self, now: MonotonicTime, timestamps: Timestamps) {
        self.inbound_transit_us = truncate_time(now).wrapping_sub(timestamps.send_time_us);
        let sum_us = self.inbound_transit_us.wrapping_add(timestamps.reverse_transit_us);
        // Clock drift can make the sum negative.
        let sample = Duration::from_micros(sum_us.cast_signed().try_into().unwrap_or(0));
        self.minimums[0] = Some(self.minimums[0].map_or(sample, |minimum| minimum.min(sample)));
    }

    /// Of the latest packet from the peer.
    pub fn get_inbound_transit_us(&self) -> u32 {
        self.inbound_transit_us
    }

    pub fn handle_tick(&mut self) {
        self.minimums = [None, self.minimums[0]];
    }

    /// The minimum over two ticks, so that neither a stall nor a burst raises it.
    pub fn get_round_trip_time(&self) -> Option<Duration> {
        Some(self.minimums[0]?.min(self.minimums[1]?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trip_time_is_the_recent_minimum_for_any_clock_offset() {
        for offset_ms in [0, 7, (1 << 32) / 1000, 1 << 40] {
            let [mut local, mut remote] = <[RoundTripMeter; 2]>::default();
            let to_time = |time_ms| MonotonicTime::default() + Duration::from_millis(time_ms);
            let times_ms = (0..).step_by(150).zip([3, 40, 50, 3]).map(|(start_ms, delay_ms)| {
                local.handle_tick();
                let request = local.create_timestamps(to_time(start_ms));
                remote.handle_timestamps(to_time(offset_ms + start_ms + delay_ms), request);
                let reply = remote.create_timestamps(to_time(offset_ms + start_ms + 100));
                local.handle_timestamps(to_time(start_ms + 101), reply);
                local.get_round_trip_time().map(|time| time.as_millis())
            });
            assert_eq!(Vec::from_iter(times_ms), [None, Some(4), Some(41), Some(4)]);
        }
    }
}
