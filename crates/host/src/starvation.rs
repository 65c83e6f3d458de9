//! Measures the share of time by which this node's machine delays its calls: the host or a worker has
//! work but does not run, the hypervisor delays its cores, or the network is slow. The node's own load does not count, because
//! another leader would be no faster.
//!
//! Nodes only compare their shares with each other, so a condition that all of them have moves no
//! leadership. See `journal/design/starved-leaders.md`.

use std::{mem, time::Duration};

use vatwork_types::{MonotonicTime, status::WorkerTimes};

use crate::{MachineProbes, TICK_INTERVAL, count_ticks, machine_load::MachineLoad};

/// The stalls of a host with fewer inputs per tick are not measured, which would add many wakeups.
const MIN_BUSY_INPUT_COUNT: u32 = 30;
/// A host stays measured for this long, since its own stalls can reduce its inputs.
const BUSY_TICK_COUNT: u32 = count_ticks(Duration::from_secs(1));
const TURN_INTERVAL: Duration = Duration::from_millis(4);
/// Only the excess over these counts as lost time.
pub const TOLERATED_STALL: Duration = Duration::from_millis(7);
const TOLERATED_ROUND_TRIP: Duration = Duration::from_millis(20);
/// Steal time comes in stalls far below [`TOLERATED_STALL`] too. A leader that loses [`MIN_STARVED_PERCENT`]
/// more than this share of its machine's work commits 1.4 times slower.
const TOLERATED_STOLEN_PERCENT: u8 = 18;
/// A single stall of any length must not cause a handover, which would gain nothing after it.
const MAX_SAMPLE: Duration = Duration::from_millis(50);
/// With more peer traffic in a tick, slow round trips are attributed to the node's own load.
const MAX_UNLOADED_BYTES: usize = 1 << 20;
/// The time constants with which the recent share and its peak decay. The peak halves in 15 s.
const RECENT_TICK_COUNT: u32 = count_ticks(Duration::from_millis(1200));
const PEAK_TICK_COUNT: u32 = count_ticks(Duration::from_secs(22));
/// A node yields to a peer only if its recent share is at least this above the peer's peak.
/// It exceeds the 4% of one [`MAX_SAMPLE`], by which the report of a peer with the same stalls can lag.
pub const MIN_STARVED_PERCENT: u8 = 7;

pub struct StarvationMeter {
    read_cpu_time: fn() -> Duration,
    machine_load: MachineLoad,
    last_turn_time: MonotonicTime,
    /// At most [`TURN_INTERVAL`] older than the last turn, while the host is busy.
    cpu_reading: CpuReading,
    busy_ticks_left: u32,
    tick: TickMeasurement,
    /// As of the previous tick.
    worker_times: Vec<WorkerTimes>,
    /// Caps the samples of a loaded node. Without any, it would look healthier than its peers.
    unloaded_round_trip_time: Duration,
    recent_lost_time: Duration,
    /// Apart from `recent_lost_time`, because a stall of the process is measured in both.
    recent_worker_lost_time: Duration,
    peak_lost_time: Duration,
}

#[derive(Clone, Copy, Default)]
struct CpuReading {
    time: MonotonicTime,
    cpu_time: Duration,
}

#[derive(Default)]
struct TickMeasurement {
    start: CpuReading,
    input_count: u32,
    /// Some input was more than a heartbeat.
    has_work: bool,
    peer_bytes: usize,
}

const fn convert_to_percent(lost_time: Duration) -> u8 {
    (100 * lost_time.as_micros() / TICK_INTERVAL.saturating_mul(RECENT_TICK_COUNT).as_micros())
        as u8
}

impl StarvationMeter {
    pub fn new(read_cpu_time: fn() -> Duration) -> Self {
        Self {
            read_cpu_time,
            machine_load: MachineLoad::default(),
            last_turn_time: MonotonicTime::default(),
            cpu_reading: CpuReading::default(),
            busy_ticks_left: 0,
            tick: TickMeasurement::default(),
            worker_times: Vec::new(),
            unloaded_round_trip_time: Duration::ZERO,
            recent_lost_time: Duration::ZERO,
            recent_worker_lost_time: Duration::ZERO,
            peak_lost_time: Duration::ZERO,
        }
    }

    pub fn count_input(&mut self, is_heartbeat: bool) {
        self.tick.has_work |= !is_heartbeat;
        self.tick.input_count = self.tick.input_count.saturating_add(1);
    }

    pub fn count_peer_bytes(&mut self, byte_count: usize) {
        self.tick.peer_bytes += byte_count;
    }

    /// Returns whether the thread has stalled since the previous turn.
    pub fn handle_turn(&mut self, now: MonotonicTime) -> bool {
        let interval = now.duration_since(mem::replace(&mut self.last_turn_time, now));
        if self.busy_ticks_left == 0 || now < self.cpu_reading.time + TURN_INTERVAL {
            return false;
        }
        let previous_cpu_time = self.cpu_reading.cpu_time;
        let running_time = self.take_cpu_reading(now).cpu_time.saturating_sub(previous_cpu_time);
        let lost_time = interval.saturating_sub(running_time + TOLERATED_STALL);
        self.add_lost_time(lost_time, "stalled thread");
        !lost_time.is_zero()
    }

    pub fn handle_tick(
        &mut self,
        now: MonotonicTime,
        round_trip_time: Duration,
        worker_times: Vec<WorkerTimes>,
        probes: MachineProbes,
    ) {
        self.machine_load.handle_tick(self.tick.has_work, probes.read_machine_times);
        let end = self.take_cpu_reading(now);
        let TickMeasurement { start, input_count, peer_bytes, .. } =
            mem::replace(&mut self.tick, TickMeasurement { start: end, ..Default::default() });
        self.busy_ticks_left = match input_count {
            MIN_BUSY_INPUT_COUNT.. => BUSY_TICK_COUNT,
            _ => self.busy_ticks_left.saturating_sub(1),
        };
        let earlier_times = mem::replace(&mut self.worker_times, worker_times);
        let find_max_increase = |get_us: fn(&WorkerTimes) -> u64| {
            let pairs = earlier_times.iter().zip(&self.worker_times);
            let increases = pairs.map(|(start, end)| get_us(end).saturating_sub(get_us(start)));
            Duration::from_micros(increases.max().unwrap_or(0))
        };
        let worker_lost_time = find_max_increase(|times| times.lost_us);
        let cpu_time = find_max_increase(|times| times.cpu_us)
            .max(end.cpu_time.saturating_sub(start.cpu_time));
        let is_cpu_bound = cpu_time > now.duration_since(start.time) / 2;
        self.recent_worker_lost_time -= self.recent_worker_lost_time / RECENT_TICK_COUNT;
        self.recent_lost_time -= self.recent_lost_time / RECENT_TICK_COUNT;
        self.peak_lost_time -= self.peak_lost_time / PEAK_TICK_COUNT;
        self.update_peak("steal time");
        if self.busy_ticks_left > 0 {
            self.recent_worker_lost_time += worker_lost_time.min(MAX_SAMPLE);
            self.update_peak("stalled worker");
        }
        if !is_cpu_bound && peer_bytes <= MAX_UNLOADED_BYTES {
            self.unloaded_round_trip_time = round_trip_time;
        }
        let network_time = round_trip_time.min(self.unloaded_round_trip_time);
        self.add_lost_time(network_time.saturating_sub(TOLERATED_ROUND_TRIP), "slow network");
    }

    fn take_cpu_reading(&mut self, now: MonotonicTime) -> CpuReading {
        self.cpu_reading = CpuReading { time: now, cpu_time: (self.read_cpu_time)() };
        self.cpu_reading
    }

    fn add_lost_time(&mut self, lost_time: Duration, cause: &str) {
        self.recent_lost_time += lost_time.min(MAX_SAMPLE);
        self.update_peak(cause);
    }

    fn get_recent_lost_time(&self) -> Duration {
        let percent =
            self.machine_load.get_stolen_percent().saturating_sub(TOLERATED_STOLEN_PERCENT);
        let stolen_time = TICK_INTERVAL * RECENT_TICK_COUNT * percent.into() / 100;
        self.recent_lost_time.max(self.recent_worker_lost_time).max(stolen_time)
    }

    fn update_peak(&mut self, cause: &str) {
        let previous_percent = self.get_peak_percent();
        self.peak_lost_time = self.peak_lost_time.max(self.get_recent_lost_time());
        let lost_percent = self.get_peak_percent();
        if previous_percent < MIN_STARVED_PERCENT && lost_percent >= MIN_STARVED_PERCENT {
            tracing::warn!(cause, lost_percent, "node is starved");
        }
    }

    pub fn get_machine_busy_percent(&self) -> u8 {
        self.machine_load.get_busy_percent()
    }

    /// The share that peers are told. It decays slowly, because starvation tends to recur.
    pub fn get_peak_percent(&self) -> u8 {
        convert_to_percent(self.peak_lost_time)
    }

    /// The share of about the last second.
    pub fn get_recent_percent(&self) -> u8 {
        convert_to_percent(self.get_recent_lost_time())
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        (self.busy_ticks_left > 0).then(|| self.last_turn_time + TURN_INTERVAL)
    }
}
