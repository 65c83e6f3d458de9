//! Limits the unacknowledged bytes on the way to one peer, so that the queues of sockets and of the
//! network stay short. The limit follows the queueing delay, so it fills a link of any speed.

use std::{collections::VecDeque, time::Duration};

use vatwork_types::MonotonicTime;

const MIN_LIMIT_BYTES: usize = 128 << 10;
const MAX_LIMIT_BYTES: usize = 8 << 20;
/// The limit grows while round trips exceed the base round trip by less than this.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(10);
/// The limit shrinks once every round trip has exceeded the target for this long. A queue delays
/// every packet, whereas jitter delays only some.
const SHRINK_DELAY: Duration = Duration::from_millis(100);
/// A shorter round trip lowers the base by this fraction of the difference. The plain minimum
/// would make all jitter count as a queue.
const BASE_STEP_DIVISOR: u32 = 32;
/// The base exceeds no later round trip by more than this, so a process pause cannot inflate it.
const MAX_JITTER: Duration = Duration::from_millis(40);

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

pub struct SendWindow {
    limit_bytes: usize,
    packets: VecDeque<SentPacket>,
    in_flight_bytes: usize,
    base_round_trip_time: Duration,
    /// When a round trip was last within the target.
    growth_time: MonotonicTime,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self {
            limit_bytes: MIN_LIMIT_BYTES,
            packets: VecDeque::new(),
            in_flight_bytes: 0,
            base_round_trip_time: Duration::ZERO,
            growth_time: MonotonicTime::default(),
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
        let start =
            RoundTripStart { time: now, measures_base: self.limit_bytes == MIN_LIMIT_BYTES };
        let round_trip_start = (self.in_flight_bytes > self.limit_bytes / 2).then_some(start);
        self.packets.push_back(SentPacket { sequence, byte_count, round_trip_start });
        round_trip_start.is_some()
    }

    /// Every packet up to `sequence` has arrived or is lost. Returns whether that is news.
    pub fn handle_acknowledgement(&mut self, now: MonotonicTime, sequence: u64) -> bool {
        let (mut byte_count, mut round_trip_start) = (0, None);
        while let Some(packet) = self.packets.pop_front_if(|packet| packet.sequence <= sequence) {
            byte_count += packet.byte_count;
            round_trip_start = packet.round_trip_start.or(round_trip_start);
        }
        self.in_flight_bytes -= byte_count;
        if let Some(start) = round_trip_start {
            let round_trip_time = now.duration_since(start.time);
            self.adjust_base(round_trip_time, start.measures_base);
            self.adjust_limit(now, round_trip_time, byte_count);
        }
        byte_count > 0
    }

    fn adjust_base(&mut self, round_trip_time: Duration, measures_base: bool) {
        let base = self.base_round_trip_time;
        let step = base.saturating_sub(round_trip_time) / BASE_STEP_DIVISOR;
        self.base_round_trip_time = match measures_base && round_trip_time > base {
            true => round_trip_time,
            false => (base - step).min(round_trip_time + MAX_JITTER),
        };
    }

    fn adjust_limit(
        &mut self,
        now: MonotonicTime,
        round_trip_time: Duration,
        acknowledged_bytes: usize,
    ) {
        if round_trip_time < self.base_round_trip_time + TARGET_QUEUE_DELAY {
            self.growth_time = now;
            self.limit_bytes = (self.limit_bytes + acknowledged_bytes).min(MAX_LIMIT_BYTES);
        } else if now >= self.growth_time + SHRINK_DELAY {
            self.limit_bytes =
                self.limit_bytes.saturating_sub(acknowledged_bytes / 2).max(MIN_LIMIT_BYTES);
        }
    }
}
