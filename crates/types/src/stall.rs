//! Tells the backlog of a stall from that of an overload. See `journal/design/stalls-and-overloads.md`.
//!
//! One queue cannot tell them apart: it grows while its machine is slow, and again while an earlier queue drains into
//! it. The whole shard can. In an overload its input has risen. In a stall it has not: the throughput has fallen, or
//! the input has come late and all at once.

use std::{ops::Range, time::Duration};

use crate::{MonotonicTime, overload::MAX_QUEUE_DELAY};

/// The rates are measured in periods of at least this length.
const PERIOD: Duration = MAX_QUEUE_DELAY;
/// The time constant of the usual rates.
const AVERAGING_TIME: Duration = Duration::from_secs(1);
/// A period is slow if its throughput is below this share of the usual one.
const MIN_THROUGHPUT_SHARE: f64 = 0.9;
/// An input above this multiple of the usual one ends a stall.
const MAX_INPUT_FACTOR: f64 = 1.25;
/// A throughput that stays low for longer than this is the new capacity.
const MAX_SLOW_DURATION: Duration = Duration::from_secs(2);
/// For a stall and the draining of its backlog. Periods without a departure do not count.
pub(crate) const MAX_STALL_DURATION: Duration = Duration::from_secs(4);
/// At 75% of the capacity, a burst drains in this multiple of the time whose input it contains.
const DRAIN_TIME_FACTOR: f64 = 3.0;
/// A burst follows a stall if one of this many periods before its end had under half of the usual input.
const MAX_PERIODS_AFTER_GAP: u32 = 3;
/// A time of this length without an event is a pause of the machine, if at least `MIN_MISSED_COUNT` departures are
/// usual in it. The input may then wait where no queue is measured. After a longer one, the clients may have been idle.
const PAUSE_DURATIONS: Range<Duration> = Duration::from_millis(20)..Duration::from_millis(500);
const MIN_MISSED_COUNT: f64 = 10.0;

/// Observes the queues of one shard, or one queue of a client. Each backlog can be a stall only once, and for a
/// limited time, so a wrong guess only delays the detection of an overload.
#[derive(Clone, Copy, Debug, Default)]
pub struct StallDetector {
    period: Period,
    last_event_time: MonotonicTime,
    /// The inputs of the two periods before `period`.
    earlier_input_counts: [u64; 2],
    /// Per second, over the recent periods without a backlog.
    usual_input_rate: f64,
    usual_departure_rate: f64,
    /// Since the last period that had under half of the usual input, or the first one.
    period_count_since_gap: u32,
    state: State,
}

#[derive(Clone, Copy, Debug, Default)]
struct Period {
    start: MonotonicTime,
    input_count: u64,
    departure_count: u64,
    has_backlog: bool,
    has_pause: bool,
}

#[derive(Clone, Copy, Debug, Default)]
enum State {
    #[default]
    Normal,
    Stall(Stall),
    /// The backlog has outlasted its stall, or the input has risen.
    Expired,
}

#[derive(Clone, Copy, Debug, Default)]
struct Stall {
    remaining_duration: Duration,
    slow_duration: Duration,
    /// Per second. It would have given `expected_input_count` since the start, instead of `input_count`.
    input_rate: f64,
    expected_input_count: f64,
    input_count: u64,
}

/// Two standard deviations of the number of independent events, of which `expected_count` is the mean.
fn estimate_noise(expected_count: f64) -> f64 {
    2.0 * expected_count.sqrt()
}

impl StallDetector {
    /// Whether the backlog is that of a stall.
    pub fn is_stalled(&self) -> bool {
        matches!(self.state, State::Stall(_))
    }

    /// Work has arrived from outside.
    pub fn record_input(&mut self, now: MonotonicTime) {
        self.advance_time(now);
        self.period.input_count += 1;
    }

    pub fn record_departure(&mut self, now: MonotonicTime) {
        self.advance_time(now);
        self.period.departure_count += 1;
    }

    /// A queue delays its entries by `delay`. Returns whether a stall explains that.
    pub fn explain_delay(&mut self, now: MonotonicTime, delay: Duration) -> bool {
        self.advance_time(now);
        self.period.has_backlog |= delay > MAX_QUEUE_DELAY / 2;
        self.is_stalled()
    }

    #[inline]
    fn advance_time(&mut self, now: MonotonicTime) {
        if now == self.last_event_time {
            return;
        }
        let gap = now.duration_since(std::mem::replace(&mut self.last_event_time, now));
        self.period.has_pause |= PAUSE_DURATIONS.contains(&gap)
            && self.usual_departure_rate * gap.as_secs_f64() >= MIN_MISSED_COUNT;
        if now >= self.period.start + PERIOD {
            self.finish_period(now);
        }
    }

    fn finish_period(&mut self, now: MonotonicTime) {
        let period =
            std::mem::replace(&mut self.period, Period { start: now, ..Period::default() });
        let Period { input_count, departure_count, .. } = period;
        let duration = now.duration_since(period.start);
        let duration_s = duration.as_secs_f64();
        let earlier_count = self.earlier_input_counts.iter().sum();
        self.earlier_input_counts = [self.earlier_input_counts[1], input_count];
        let follows_gap = self.period_count_since_gap < MAX_PERIODS_AFTER_GAP;
        let earlier_count = if follows_gap { earlier_count } else { 0 };
        let is_gap = (2 * input_count) as f64 <= self.usual_input_rate * duration_s;
        self.period_count_since_gap =
            if is_gap { 0 } else { self.period_count_since_gap.saturating_add(1) };
        let min_count = MIN_THROUGHPUT_SHARE * self.usual_departure_rate * duration_s;
        let is_slow = (departure_count as f64) < min_count - estimate_noise(min_count);
        let is_input_delayed = match self.state {
            State::Normal => period.has_pause && is_slow,
            State::Stall(stall) => {
                (stall.input_count as f64) < MIN_THROUGHPUT_SHARE * stall.expected_input_count
            }
            State::Expired => false,
        };
        if !period.has_backlog && !is_input_delayed && (departure_count > 0 || input_count == 0) {
            let weight = duration_s / (duration + AVERAGING_TIME).as_secs_f64();
            for (rate, count) in [
                (&mut self.usual_input_rate, input_count),
                (&mut self.usual_departure_rate, departure_count),
            ] {
                *rate += weight * (count as f64 / duration_s - *rate);
            }
            self.state = State::Normal;
            return;
        }
        let stall = match self.state {
            State::Normal => {
                self.detect_stall(is_slow, earlier_count, input_count as f64 / duration_s)
            }
            State::Stall(stall) => Some(stall),
            State::Expired => None,
        };
        let Some(mut stall) = stall else { return };
        stall.input_count += input_count;
        stall.expected_input_count += stall.input_rate * duration_s;
        let running_time =
            if departure_count > 0 { duration.min(2 * PERIOD) } else { Duration::ZERO };
        stall.remaining_duration = stall.remaining_duration.saturating_sub(running_time);
        stall.slow_duration += running_time * u32::from(is_slow);
        let max_count = MAX_INPUT_FACTOR * stall.expected_input_count;
        let continues = stall.input_count as f64 <= max_count + estimate_noise(max_count)
            && stall.slow_duration <= MAX_SLOW_DURATION
            && !stall.remaining_duration.is_zero();
        self.state = if continues { State::Stall(stall) } else { State::Expired };
    }

    /// For a period with a backlog and `input_rate`, which follows two periods with `earlier_count` inputs.
    fn detect_stall(&self, is_slow: bool, earlier_count: u64, input_rate: f64) -> Option<Stall> {
        let input_rate = input_rate.max(self.usual_input_rate);
        let expected_count = 2.0 * PERIOD.as_secs_f64() * input_rate;
        let burst_count = earlier_count as f64 - expected_count;
        let (input_rate, duration_s) = if is_slow {
            (self.usual_input_rate, f64::INFINITY)
        } else if burst_count > expected_count + estimate_noise(expected_count) {
            (input_rate, DRAIN_TIME_FACTOR * burst_count / input_rate)
        } else {
            return None;
        };
        let duration_s = duration_s.min(MAX_STALL_DURATION.as_secs_f64());
        let remaining_duration = Duration::from_secs_f64(duration_s);
        Some(Stall { remaining_duration, input_rate, ..Stall::default() })
    }
}
