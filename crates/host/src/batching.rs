//! Keeps the packets that hold nothing but frames within a share of this node's CPU time, however
//! many peers exchange frames with it. See `journal/fan-in.md`.
//!
//! Each such packet, sent or received, adds its measured cost to a leaky bucket. The bucket's level
//! is the *batching interval*, which every header advertises: the least time between a peer's
//! previous packet and one with only frames. It is zero while the packets fit into the share.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vatwork_types::MonotonicTime;

/// The share of one core, as `HostConfig::read_packet_cost` measures it.
const PACKET_CPU_PERCENT: u32 = 15;
/// Well below a channel's retransmission timeout and a peer's probe timeout.
const MAX_INTERVAL: Duration = Duration::from_millis(60);
/// The ratio of a bucket's level to the interval. Peers learn a change about one interval late, so
/// a ratio near 1 would make the interval oscillate.
const LEVEL_PER_INTERVAL: u32 = 4;

/// The most urgent content of a packet, in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PacketClass {
    /// Frames that no foreground call waits for.
    BackgroundFrames,
    ForegroundFrames,
    /// Any other message, or enough frames to amortize the packet's fixed cost.
    #[default]
    Immediate,
}

/// The encoding has a fixed size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchingIntervals {
    foreground_ms: u8,
    background_ms: u8,
}

impl BatchingIntervals {
    pub fn get_interval(self, class: PacketClass) -> Duration {
        Duration::from_millis(match class {
            PacketClass::BackgroundFrames => self.background_ms.into(),
            PacketClass::ForegroundFrames => self.foreground_ms.into(),
            PacketClass::Immediate => 0,
        })
    }

    /// The interval on a link from the node with `self` to the node with `receiver`.
    ///
    /// A node applies only half of its own interval. Requests arrive a whole one apart, so their
    /// replies then rarely wait, and a call waits once instead of twice.
    pub fn compute_link_interval(self, receiver: Self, class: PacketClass) -> Duration {
        receiver.get_interval(class).max(self.get_interval(class) / 2)
    }
}

/// Holds the time at which it will be empty.
#[derive(Default)]
struct LeakyBucket(MonotonicTime);

impl LeakyBucket {
    fn add_time(&mut self, now: MonotonicTime, duration: Duration) {
        self.0 = (self.0.max(now) + duration).min(now + MAX_INTERVAL * LEVEL_PER_INTERVAL);
    }

    fn get_interval_ms(&self, now: MonotonicTime) -> u8 {
        (self.0.duration_since(now) / LEVEL_PER_INTERVAL).as_millis() as u8
    }
}

#[derive(Default)]
pub struct PacketBudget {
    /// The time in which the budget earns one packet.
    packet_period: Duration,
    /// Foreground frames do not wait because of background ones, so they have their own bucket.
    foreground_packets: LeakyBucket,
    all_frame_packets: LeakyBucket,
}

impl PacketBudget {
    pub fn set_packet_cost(&mut self, packet_cost: Duration) {
        self.packet_period = packet_cost * 100 / PACKET_CPU_PERCENT;
    }

    /// Ignores immediate packets, which no interval would make fewer.
    pub fn count_packet(&mut self, now: MonotonicTime, class: PacketClass) {
        if class != PacketClass::Immediate {
            self.all_frame_packets.add_time(now, self.packet_period);
        }
        if class == PacketClass::ForegroundFrames {
            self.foreground_packets.add_time(now, self.packet_period);
        }
    }

    pub fn get_intervals(&self, now: MonotonicTime) -> BatchingIntervals {
        BatchingIntervals {
            foreground_ms: self.foreground_packets.get_interval_ms(now),
            background_ms: self.all_frame_packets.get_interval_ms(now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{PacketClass::*, *};

    /// Each peer sends a packet of `class` whenever the interval that it last learned allows, but
    /// at most one in 2 ms. Returns the packets of the last of two seconds, and the intervals.
    fn run_peers(peer_count: u64, cost_us: u64, class: PacketClass) -> (u32, BatchingIntervals) {
        let mut budget = PacketBudget::default();
        budget.set_packet_cost(Duration::from_micros(cost_us));
        let mut send_times = Vec::from_iter((0..peer_count).map(|peer| MonotonicTime(peer * 25)));
        let mut packet_count = 0;
        loop {
            let send_time = send_times.iter_mut().min().unwrap();
            let now = *send_time;
            if now.0 >= 2_000_000 {
                return (packet_count, budget.get_intervals(now));
            }
            budget.count_packet(now, class);
            packet_count += u32::from(now.0 >= 1_000_000);
            *send_time =
                now + budget.get_intervals(now).get_interval(class).max(Duration::from_millis(2));
        }
    }

    #[test]
    fn packets_take_the_same_share_of_time_for_any_peer_count_and_machine_speed() {
        for (peer_count, cost_us) in [(20, 40), (80, 40), (80, 10), (400, 10)] {
            let (packet_count, _) = run_peers(peer_count, cost_us, ForegroundFrames);
            let percent = u64::from(packet_count) * cost_us / 10_000;
            assert!(percent.abs_diff(PACKET_CPU_PERCENT.into()) <= 1, "percent={percent}");
        }
    }

    #[test]
    fn packets_within_the_budget_cause_no_interval() {
        assert_eq!(run_peers(8, 10, ForegroundFrames), (4000, BatchingIntervals::default()));
    }

    #[test]
    fn background_frames_cause_no_interval_for_foreground_frames() {
        let (_, intervals) = run_peers(80, 40, BackgroundFrames);
        assert!(intervals.get_interval(BackgroundFrames) >= Duration::from_millis(10));
        assert_eq!(intervals.get_interval(ForegroundFrames), Duration::ZERO);
    }
}
