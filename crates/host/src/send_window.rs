//! Limits the unacknowledged bytes on the way to one peer, so that the queues of sockets and of the
//! network stay short. The limit follows the queueing delay, so it fills a link of any speed.

use std::{collections::VecDeque, time::Duration};

use vatwork_types::MonotonicTime;

const MIN_LIMIT_BYTES: usize = 128 << 10;
const MAX_LIMIT_BYTES: usize = 8 << 20;
/// The limit grows while outbound delays exceed the base delay by less than this.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(10);
/// The limit shrinks once every delay has exceeded the target for this long. A queue delays
/// every packet, whereas jitter delays only some.
const SHRINK_DELAY: Duration = Duration::from_millis(100);
/// A shorter delay lowers the base by this fraction of the difference. The plain minimum
/// would make all jitter count as a queue.
const BASE_STEP_DIVISOR: u32 = 32;
/// The base exceeds no later delay by more than this, so a process pause cannot inflate it.
const MAX_JITTER: Duration = Duration::from_millis(40);
const MIN_DECAY_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
struct RoundTripStart {
    time: MonotonicTime,
    /// The limit was at its minimum, so the round trip measures the path and not this link's queue.
    measures_base: bool,
}

struct SentPacket {
    sequence: u64,
    byte_count: usize,
    /// Present if the packet requested a prompt reply, and so measures a round trip.
    round_trip_start: Option<RoundTripStart>,
}

/// When the limit is next halved, and how often after that.
struct Decay {
    deadline: MonotonicTime,
    interval: Duration,
}

pub struct SendWindow {
    limit_bytes: usize,
    packets: VecDeque<SentPacket>,
    in_flight_bytes: usize,
    base_delay: Duration,
    /// When a delay was last within the target.
    growth_time: MonotonicTime,
    /// Absent while a packet that measures a round trip is in flight.
    decay: Option<Decay>,
    /// The limit last fell for lack of use, which is no reason to measure the base again.
    keeps_base: bool,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self {
            limit_bytes: MIN_LIMIT_BYTES,
            packets: VecDeque::new(),
            in_flight_bytes: 0,
            base_delay: Duration::ZERO,
            growth_time: MonotonicTime::default(),
            decay: None,
            keeps_base: false,
        }
    }
}

impl SendWindow {
    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn get_in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    /// Returns whether the packet must request a prompt reply.
    pub fn record_packet(&mut self, now: MonotonicTime, sequence: u64, byte_count: usize) -> bool {
        self.in_flight_bytes += byte_count;
        let measures_base = self.limit_bytes == MIN_LIMIT_BYTES && !self.keeps_base;
        let start = RoundTripStart { time: now, measures_base };
        let round_trip_start = (self.in_flight_bytes > self.limit_bytes / 2).then_some(start);
        self.packets.push_back(SentPacket { sequence, byte_count, round_trip_start });
        self.decay.take_if(|_| round_trip_start.is_some());
        round_trip_start.is_some()
    }

    /// Every packet up to `sequence` has arrived or is lost. Returns whether that is news.
    /// `transit_us` is the acknowledgement's own [transit time](crate::round_trips).
    pub fn handle_acknowledgement(
        &mut self,
        now: MonotonicTime,
        sequence: u64,
        transit_us: u32,
    ) -> bool {
        let (mut byte_count, mut round_trip_start) = (0, None);
        while let Some(packet) = self.packets.pop_front_if(|packet| packet.sequence <= sequence) {
            byte_count += packet.byte_count;
            round_trip_start = packet.round_trip_start.or(round_trip_start);
        }
        self.in_flight_bytes -= byte_count;
        if let Some(start) = round_trip_start {
            let round_trip_time = now.duration_since(start.time);
            let delay = compute_outbound_delay(round_trip_time, transit_us);
            self.adjust_base(delay, start.measures_base);
            self.adjust_limit(now, delay, byte_count);
            if self.packets.iter().all(|packet| packet.round_trip_start.is_none()) {
                let interval = round_trip_time.max(MIN_DECAY_INTERVAL);
                self.decay = Some(Decay { deadline: now + interval, interval });
            }
        }
        byte_count > 0
    }

    /// Halves the limit for each round trip in which at most half of it was in use, because nothing
    /// then confirms that the link still has its earlier speed.
    pub fn decay_limit(&mut self, now: MonotonicTime) {
        while let Some(decay) = &mut self.decay
            && decay.deadline <= now
            && self.limit_bytes > MIN_LIMIT_BYTES
        {
            self.keeps_base = true;
            decay.deadline = decay.deadline + decay.interval;
            self.limit_bytes = (self.limit_bytes / 2).max(MIN_LIMIT_BYTES);
        }
    }

    fn adjust_base(&mut self, delay: Duration, measures_base: bool) {
        let base = self.base_delay;
        let step = base.saturating_sub(delay) / BASE_STEP_DIVISOR;
        self.base_delay = match measures_base && delay > base {
            true => delay,
            false => (base - step).min(delay + MAX_JITTER),
        };
    }

    fn adjust_limit(&mut self, now: MonotonicTime, delay: Duration, acknowledged_bytes: usize) {
        if delay < self.base_delay + TARGET_QUEUE_DELAY {
            self.growth_time = now;
            // Growth shows in the delay one round trip later, so at its full rate it overshoots.
            let headroom = TARGET_QUEUE_DELAY - delay.saturating_sub(self.base_delay);
            let growth_bytes = (acknowledged_bytes as f64
                * headroom.div_duration_f64(TARGET_QUEUE_DELAY))
                as usize;
            self.limit_bytes = (self.limit_bytes + growth_bytes).min(MAX_LIMIT_BYTES);
        } else if now >= self.growth_time + SHRINK_DELAY {
            self.keeps_base = false;
            self.limit_bytes =
                self.limit_bytes.saturating_sub(acknowledged_bytes / 2).max(MIN_LIMIT_BYTES);
        }
    }
}

/// Excludes the return path, where an acknowledgement waits behind the peer's own bulk data. The
/// result includes the offset between the two clocks, so only differences have a meaning.
fn compute_outbound_delay(round_trip_time: Duration, inbound_transit_us: u32) -> Duration {
    let delay_us = (round_trip_time.as_micros() as u32).wrapping_sub(inbound_transit_us);
    // Without this bias, the offset between nodes that started together would be where it wraps.
    Duration::from_micros(delay_us.wrapping_add(1 << 31).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_on_the_return_path_does_not_shrink_the_limit() {
        let (mut window, mut now) = (SendWindow::default(), MonotonicTime::default());
        for sequence in 1..=20 {
            let transit_us = if sequence <= 3 { 0 } else { 50_000 };
            let limit_bytes = window.limit_bytes;
            window.record_packet(now, sequence, limit_bytes);
            now = now + Duration::from_micros((1000 + transit_us).into());
            window.handle_acknowledgement(now, sequence, transit_us);
            assert!(window.limit_bytes >= limit_bytes, "the limit fell at sequence={sequence}");
        }
        assert_eq!(window.limit_bytes, MAX_LIMIT_BYTES);
    }
}
