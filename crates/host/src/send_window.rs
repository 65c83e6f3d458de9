//! Limits the unacknowledged bytes on the way to one peer, so that the queues of sockets and of the
//! network stay short. The limit follows the queueing delay, so it fills a link of any speed.

use std::{collections::VecDeque, time::Duration};

use vatwork_types::MonotonicTime;

const MIN_LIMIT_BYTES: usize = 128 << 10;
const MAX_LIMIT_BYTES: usize = 8 << 20;
/// The limit grows while round trips exceed the shortest one by less than this.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(10);

struct SentPacket {
    sequence: u64,
    byte_count: usize,
    /// Present if the packet requested a prompt reply, and so measures a round trip.
    send_time: Option<MonotonicTime>,
}

pub struct SendWindow {
    limit_bytes: usize,
    packets: VecDeque<SentPacket>,
    in_flight_bytes: usize,
    base_round_trip_time: Duration,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self {
            limit_bytes: MIN_LIMIT_BYTES,
            packets: VecDeque::new(),
            in_flight_bytes: 0,
            base_round_trip_time: Duration::ZERO,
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
        let send_time = (self.in_flight_bytes > self.limit_bytes / 2).then_some(now);
        self.packets.push_back(SentPacket { sequence, byte_count, send_time });
        send_time.is_some()
    }

    /// Every packet up to `sequence` has arrived or is lost. Returns whether that is news.
    pub fn handle_acknowledgement(&mut self, now: MonotonicTime, sequence: u64) -> bool {
        let (mut byte_count, mut send_time) = (0, None);
        while let Some(packet) = self.packets.pop_front_if(|packet| packet.sequence <= sequence) {
            byte_count += packet.byte_count;
            send_time = packet.send_time.or(send_time);
        }
        self.in_flight_bytes -= byte_count;
        if let Some(send_time) = send_time {
            self.adjust_limit(now.duration_since(send_time), byte_count);
        }
        byte_count > 0
    }

    fn adjust_limit(&mut self, round_trip_time: Duration, acknowledged_bytes: usize) {
        // At the lowest limit, a longer round trip means that the path itself has become longer.
        if round_trip_time < self.base_round_trip_time || self.limit_bytes == MIN_LIMIT_BYTES {
            self.base_round_trip_time = round_trip_time;
        }
        let limit_bytes = match round_trip_time < self.base_round_trip_time + TARGET_QUEUE_DELAY {
            true => self.limit_bytes + acknowledged_bytes,
            false => self.limit_bytes.saturating_sub(acknowledged_bytes / 2),
        };
        self.limit_bytes = limit_bytes.clamp(MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
    }
}
