//! Detects that the host's thread has work but does not run: its machine's CPU time is stolen,
//! throttled or taken by other processes, or the thread is blocked on its disk.
//!
//! A busy host runs a turn every few milliseconds, so a longer interval is a stall. An overloaded
//! thread can have long turns too, but it uses CPU time, and another leader would be no faster.
//! See `journal/starved-leaders.md`.

use std::{mem, time::Duration};

use vatwork_types::MonotonicTime;

use crate::count_ticks;

/// A host with fewer inputs per tick is not measured, because that would add too many wakeups.
const MIN_BUSY_INPUT_COUNT: u32 = 30;
/// A host stays measured for this long, since its own stalls can reduce its inputs.
const BUSY_TICK_COUNT: u32 = count_ticks(Duration::from_secs(1));
const TURN_INTERVAL: Duration = Duration::from_millis(5);
const MIN_STALL: Duration = Duration::from_millis(10);
/// A single stall of any length ends within one tick, and a handover after it would gain nothing.
const MIN_STARVED_TICK_COUNT: u32 = 2;
/// A starved node stays ineligible for a cooldown, which doubles if starvation recurs within the
/// maximum. This bounds the rate of handovers among nodes that are all starved in turn.
const MIN_COOLDOWN: Duration = Duration::from_secs(2);
const MAX_COOLDOWN: Duration = Duration::from_secs(32);

#[derive(Default)]
pub struct StarvationDetector {
    last_turn_time: MonotonicTime,
    busy_ticks_left: u32,
    tick: TickMeasurement,
    /// Consecutive ticks, up to the latest.
    starved_tick_count: u32,
    cooldown: Duration,
    cooldown_deadline: MonotonicTime,
}

#[derive(Default)]
struct TickMeasurement {
    start_time: MonotonicTime,
    start_cpu_time: Duration,
    stalled_time: Duration,
    input_count: u32,
}

impl StarvationDetector {
    pub fn count_input(&mut self) {
        self.tick.input_count = self.tick.input_count.saturating_add(1);
    }

    pub fn handle_turn(&mut self, now: MonotonicTime) {
        let interval = now.duration_since(mem::replace(&mut self.last_turn_time, now));
        if self.busy_ticks_left > 0 && interval >= MIN_STALL {
            self.tick.stalled_time += interval;
        }
    }

    /// `cpu_time` is the total that the thread has used.
    pub fn handle_tick(&mut self, now: MonotonicTime, cpu_time: Duration) {
        let next_tick =
            TickMeasurement { start_time: now, start_cpu_time: cpu_time, ..Default::default() };
        let TickMeasurement { start_time, start_cpu_time, stalled_time, input_count } =
            mem::replace(&mut self.tick, next_tick);
        self.busy_ticks_left = match input_count {
            MIN_BUSY_INPUT_COUNT.. => BUSY_TICK_COUNT,
            _ => self.busy_ticks_left.saturating_sub(1),
        };
        let elapsed_time = now.duration_since(start_time);
        let running_time = cpu_time.saturating_sub(start_cpu_time);
        if stalled_time <= elapsed_time / 2 || running_time > elapsed_time / 3 {
            self.starved_tick_count = 0;
            return;
        }
        self.starved_tick_count = self.starved_tick_count.saturating_add(1);
        if !self.is_starved() {
            return;
        }
        if now >= self.cooldown_deadline {
            tracing::warn!(?elapsed_time, ?stalled_time, ?running_time, "event loop is starved");
            let is_recurrence = now < self.cooldown_deadline + MAX_COOLDOWN;
            let cooldown = if is_recurrence { 2 * self.cooldown } else { MIN_COOLDOWN };
            self.cooldown = cooldown.clamp(MIN_COOLDOWN, MAX_COOLDOWN);
        }
        self.cooldown_deadline = now + self.cooldown;
    }

    /// Whether the node should hand its leaderships over.
    pub fn is_starved(&self) -> bool {
        self.starved_tick_count >= MIN_STARVED_TICK_COUNT
    }

    /// Whether the node should be handed no leadership.
    pub fn was_recently_starved(&self) -> bool {
        self.starved_tick_count > 0 || self.last_turn_time < self.cooldown_deadline
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        (self.busy_ticks_left > 0).then(|| self.last_turn_time + TURN_INTERVAL)
    }
}
