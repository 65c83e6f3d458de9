//! How busy a node's whole machine is, and how much of that work its hypervisor delays. Unlike the node's own
//! CPU time, it includes the interrupts and the network stack, which cost as much again on a small VM.

use std::{mem, time::Duration};

use crate::{TICK_INTERVAL, count_ticks};

/// The time constants of the shares. A leadership outlasts a burst of steal time, whose long stalls
/// [count at once](crate::starvation).
const BUSY_TICK_COUNT: u32 = count_ticks(Duration::from_millis(1200));
const STOLEN_TICK_COUNT: u32 = count_ticks(Duration::from_secs(4));
/// The operating system counts in steps of 10 ms, which must not be a large share of a light load.
const MIN_DEMAND: Duration = TICK_INTERVAL.checked_div(5).unwrap();

/// Totals over all cores.
#[derive(Clone, Copy, Debug, Default)]
pub struct MachineTimes {
    pub busy: Duration,
    pub idle: Duration,
    /// A core had work, but the hypervisor did not run it.
    pub stolen: Duration,
}

#[derive(Default)]
pub struct MachineLoad {
    /// Of the previous tick, if it took one.
    last_reading: Option<MachineTimes>,
    busy_share: f32,
    stolen_share: f32,
}

impl MachineLoad {
    /// An idle node takes no reading, and its shares fall to zero.
    pub fn handle_tick(&mut self, has_work: bool, read_times: fn() -> Option<MachineTimes>) {
        let reading = has_work.then(read_times).flatten();
        let (end, start) =
            reading.zip(mem::replace(&mut self.last_reading, reading)).unwrap_or_default();
        let stolen = end.stolen.saturating_sub(start.stolen);
        let demand = end.busy.saturating_sub(start.busy) + stolen;
        let total = demand + end.idle.saturating_sub(start.idle);
        for (mean, part, whole, tick_count) in [
            (&mut self.busy_share, demand, total, BUSY_TICK_COUNT),
            (&mut self.stolen_share, stolen, demand, STOLEN_TICK_COUNT),
        ] {
            *mean += (part.div_duration_f32(whole.max(MIN_DEMAND)) - *mean) / tick_count as f32;
        }
    }

    /// The share of the cores' time in which they had work.
    pub fn get_busy_percent(&self) -> u8 {
        (100.0 * self.busy_share) as u8
    }

    /// The share of that time in which they did not run. It depends little on the load, so a follower's
    /// can be compared with a leader's.
    pub fn get_stolen_percent(&self) -> u8 {
        (100.0 * self.stolen_share) as u8
    }
}
