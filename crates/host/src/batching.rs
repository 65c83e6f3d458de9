//! Keeps the packets that hold nothing but frames within a share of this node's spare CPU time,
//! however many peers exchange frames with it. See `journal/design/fan-in.md`.
//!
//! Each such packet, sent or received, adds its measured cost to a leaky bucket. The bucket's level
//! is the *batching interval*, which every header advertises: the least time between a peer's
//! previous packet and one with only frames. It is zero while the packets fit into the share.

use std::{mem, time::Duration};

use serde::{Deserialize, Serialize};
use vatwork_types::{MonotonicTime, status::WorkerTimes};

use crate::MachineTimes;

/// The share of the spare time that the packets may take, at their measured cost. That cost is only
/// the sender's system call, and the network can take many times as much.
const PACKET_SHARE_PERCENT: u32 = 10;
/// A saturated node counts as having this much of a core to spare.
const MIN_SPARE_PERCENT: u32 = 25;
/// Well below a channel's retransmission timeout and a peer's probe timeout.
const MAX_INTERVAL: Duration = Duration::from_millis(60);
/// The ratio of a bucket's level to the interval. Peers learn a change about one interval late, so
/// a ratio near 1 would make the interval oscillate.
const LEVEL_PER_INTERVAL: u32 = 4;

/// How a host measures its machine. With the defaults, frames are never delayed.
#[derive(Clone, Copy)]
pub struct MachineProbes {
    /// The CPU time that writing a small packet takes.
    pub read_packet_cost: fn() -> Duration,
    /// The totals so far, if they are known.
    pub read_machine_times: fn() -> Option<MachineTimes>,
    /// The CPU time of the worker thread with this index so far, if it is known.
    pub read_worker_cpu_time: fn(usize) -> Option<Duration>,
    /// The totals of that thread, as of its recent turns.
    pub read_worker_times: fn(usize) -> WorkerTimes,
}

impl Default for MachineProbes {
    fn default() -> Self {
        Self {
            read_packet_cost: || Duration::ZERO,
            read_machine_times: || None,
            read_worker_cpu_time: |_| None,
            read_worker_times: |_| WorkerTimes::default(),
        }
    }
}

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

#[derive(Clone, Copy)]
struct CpuReading {
    time: MonotonicTime,
    thread_cpu_time: Duration,
    idle_time: Option<Duration>,
}

impl CpuReading {
    /// The share of one core that both the host's thread and the machine had to spare.
    fn compute_spare_percent(self, earlier: Self) -> u32 {
        let duration = self.time.duration_since(earlier.time);
        let thread_time = self.thread_cpu_time.saturating_sub(earlier.thread_cpu_time);
        let idle_time =
            self.idle_time.zip(earlier.idle_time).map(|(end, start)| end.saturating_sub(start));
        let spare_time = duration.saturating_sub(thread_time).min(idle_time.unwrap_or(duration));
        (100 * spare_time.as_micros()).checked_div(duration.as_micros()).unwrap_or(100) as u32
    }
}

#[derive(Default)]
pub struct PacketBudget {
    /// `None` while there are no frame packets, so that an idle node takes no readings.
    last_reading: Option<CpuReading>,
    has_frame_packets: bool,
    /// A moving average of 100 minus the spare percentage.
    busy_percent: u32,
    /// The time in which the budget earns one packet.
    packet_period: Duration,
    /// Foreground frames do not wait because of background ones, so they have their own bucket.
    foreground_packets: LeakyBucket,
    all_frame_packets: LeakyBucket,
}

impl PacketBudget {
    pub fn handle_tick(
        &mut self,
        now: MonotonicTime,
        read_thread_cpu_time: impl Fn() -> Duration,
        probes: MachineProbes,
    ) {
        let reading = mem::take(&mut self.has_frame_packets).then(|| CpuReading {
            time: now,
            thread_cpu_time: read_thread_cpu_time(),
            idle_time: (probes.read_machine_times)().map(|times| times.idle),
        });
        let readings = reading.zip(mem::replace(&mut self.last_reading, reading));
        let spare_percent = readings.map_or(100, |(end, start)| end.compute_spare_percent(start));
        self.busy_percent = (self.busy_percent + 100 - spare_percent) / 2;
        let spare_percent = (100 - self.busy_percent).max(MIN_SPARE_PERCENT);
        self.packet_period =
            (probes.read_packet_cost)() * (100 * 100) / (PACKET_SHARE_PERCENT * spare_percent);
    }

    pub fn get_packet_period(&self) -> Duration {
        self.packet_period
    }

    /// Ignores immediate packets, which no interval would make fewer.
    pub fn count_packet(&mut self, now: MonotonicTime, class: PacketClass) {
        if class != PacketClass::Immediate {
            self.has_frame_packets = true;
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
    use crate::TICK_INTERVAL;

    const FAST_MACHINE: MachineProbes = MachineProbes {
        read_packet_cost: || Duration::from_micros(5),
        read_machine_times: || None,
        read_worker_cpu_time: |_| None,
        read_worker_times: |_| WorkerTimes::default(),
    };
    const SLOW_MACHINE: MachineProbes =
        MachineProbes { read_packet_cost: || Duration::from_micros(20), ..FAST_MACHINE };

    /// Each peer sends a packet of `class` whenever the interval that it last learned allows, but
    /// at most one in 2 ms. Returns the packets of the third second, and the last intervals.
    fn run_peers(
        peer_count: u64,
        probes: MachineProbes,
        thread_percent: u64,
        class: PacketClass,
    ) -> (u32, BatchingIntervals) {
        let (mut budget, mut tick_time) = (PacketBudget::default(), MonotonicTime::default());
        let mut send_times = Vec::from_iter((0..peer_count).map(|peer| MonotonicTime(peer * 25)));
        let mut packet_count = 0;
        loop {
            let send_time = send_times.iter_mut().min().unwrap();
            let now = *send_time;
            if now.0 >= 3_000_000 {
                return (packet_count, budget.get_intervals(now));
            }
            if now >= tick_time {
                let read_cpu_time = || Duration::from_micros(now.0 * thread_percent / 100);
                budget.handle_tick(now, read_cpu_time, probes);
                tick_time = now + TICK_INTERVAL;
            }
            budget.count_packet(now, class);
            packet_count += u32::from(now.0 >= 2_000_000);
            let interval = budget.get_intervals(now).get_interval(class);
            *send_time = now + interval.max(Duration::from_millis(2));
        }
    }

    #[test]
    fn packet_rate_depends_on_the_machines_speed_and_spare_time_and_not_on_the_peer_count() {
        let saturated_machine =
            MachineProbes { read_machine_times: || Some(MachineTimes::default()), ..FAST_MACHINE };
        for (peer_count, probes, thread_percent, expected_rate) in [
            (20, SLOW_MACHINE, 0, 5000),
            (200, SLOW_MACHINE, 0, 5000),
            (200, FAST_MACHINE, 0, 20_000),
            (200, FAST_MACHINE, 50, 10_000),
            (200, FAST_MACHINE, 100, 5000),
            (200, saturated_machine, 0, 5000),
        ] {
            let (rate, _) = run_peers(peer_count, probes, thread_percent, ForegroundFrames);
            assert!(rate.abs_diff(expected_rate) <= expected_rate / 20, "rate={rate}");
        }
    }

    #[test]
    fn packets_within_the_budget_cause_no_interval() {
        let expected = (4000, BatchingIntervals::default());
        assert_eq!(run_peers(8, SLOW_MACHINE, 0, ForegroundFrames), expected);
    }

    #[test]
    fn background_frames_cause_no_interval_for_foreground_frames() {
        let (_, intervals) = run_peers(80, SLOW_MACHINE, 0, BackgroundFrames);
        assert!(intervals.get_interval(BackgroundFrames) >= Duration::from_millis(10));
        assert_eq!(intervals.get_interval(ForegroundFrames), Duration::ZERO);
    }
}
