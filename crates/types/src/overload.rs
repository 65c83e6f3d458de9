//! Why a request is refused for overload, and the rule by which shards and clients distinguish an
//! overload from a burst. See `journal/design/admission.md`.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    ComponentId, MonotonicTime,
    stall::{MAX_STALL_DURATION, StallDetector},
};

/// An overloaded queue refuses the calls that would wait longer than this.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// A queue is overloaded if its backlog does not shrink in two consecutive periods of this length.
const OBSERVATION_PERIOD: Duration = Duration::from_millis(500);
/// A period ends after a quarter of that if the backlog would take longer than this to clear. At three times
/// the capacity, no admitted call then waits for much more than a second.
pub const MAX_BURST_DELAY: Duration = Duration::from_millis(750);
/// A backlog shrinks if it loses at least one entry for this many departures.
pub const MAX_DEPARTURES_PER_SHRINK: u64 = 20;
/// An overload ends this long after its last excessive delay, since clients return gradually.
pub const OVERLOAD_EXPIRY: Duration = Duration::from_secs(3);

const _: () = assert!(OBSERVATION_PERIOD.as_millis() > MAX_QUEUE_DELAY.as_millis());
const _: () = assert!(OVERLOAD_EXPIRY.as_millis() > 2 * OBSERVATION_PERIOD.as_millis());

/// What lacked capacity. `docs/overload.md` gives the remedy for each. The encoding is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Cause {
    /// The node named no cause, or one that this build does not know.
    Unknown,
    /// The call would wait too long for its target.
    TargetQueue,
    /// The called method sends, directly or through other components, to an overloaded one.
    DownstreamQueue,
    /// The messages that wait for the target have reached their byte budget.
    QueueBytes,
    /// The client cannot send the calls as fast as the application submits them.
    ClientQueue,
    DiskSpace,
    /// The session or its client stores too many results.
    SessionStorage,
    /// A node's buffers for requests or responses are full.
    NodeBuffers,
    /// The token has exceeded its request rate.
    RateLimit,
    /// The request needs a node, a shard or a backup step that is not ready.
    NotReady,
}

const CAUSE_NAMES: [(Cause, &str); 10] = [
    (Cause::Unknown, "unknown"),
    (Cause::TargetQueue, "target_queue"),
    (Cause::DownstreamQueue, "downstream_queue"),
    (Cause::QueueBytes, "queue_bytes"),
    (Cause::ClientQueue, "client_queue"),
    (Cause::DiskSpace, "disk_space"),
    (Cause::SessionStorage, "session_storage"),
    (Cause::NodeBuffers, "node_buffers"),
    (Cause::RateLimit, "rate_limit"),
    (Cause::NotReady, "not_ready"),
];

impl Cause {
    /// The causes of a kernel's refusals.
    pub const OF_SHARDS: [Self; 6] = [
        Self::TargetQueue,
        Self::DownstreamQueue,
        Self::QueueBytes,
        Self::DiskSpace,
        Self::SessionStorage,
        Self::NodeBuffers,
    ];

    /// The name in gRPC, JSON and metrics.
    pub fn get_name(self) -> &'static str {
        CAUSE_NAMES[self as usize].1
    }

    pub fn from_name(name: &str) -> Self {
        let entry = CAUSE_NAMES.into_iter().find(|(_, known_name)| *known_name == name);
        entry.map_or(Self::Unknown, |(cause, _)| cause)
    }
}

/// The explanation of a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overload {
    pub cause: Cause,
    /// The overloaded component. Only operators learn it, since only they can identify components.
    #[serde(default)]
    pub component: Option<ComponentId>,
}

impl Overload {
    pub const fn from_cause(cause: Cause) -> Self {
        Self { cause, component: None }
    }
}

impl fmt::Display for Overload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "cause={}", self.cause.get_name())?;
        self.component.map_or(Ok(()), |component| write!(formatter, " component={component}"))
    }
}

/// Judges one queue, and only when an entry leaves it. A stalled queue therefore never becomes
/// overloaded, and neither does one that works off the backlog of a stall or a burst.
#[derive(Clone, Copy, Debug, Default)]
pub struct OverloadDetector(State);

#[derive(Clone, Copy, Debug, Default)]
enum State {
    #[default]
    Normal,
    /// The delay has been excessive throughout the current period.
    Burst {
        start: MonotonicTime,
        period_start: MonotonicTime,
        /// With the late arrivals since `period_start`.
        initial_length: u64,
        departure_count: u64,
        /// The backlog did not shrink in the previous period.
        has_persisted: bool,
    },
    Overload {
        expiry: MonotonicTime,
    },
}

impl OverloadDetector {
    pub fn from_overload(now: MonotonicTime) -> Self {
        Self(State::Overload { expiry: now + OVERLOAD_EXPIRY })
    }

    pub fn is_overloaded(&self) -> bool {
        matches!(self.0, State::Overload { .. })
    }

    /// Whether an empty queue would still count as overloaded at `now`.
    pub fn is_overloaded_at(&self, now: MonotonicTime) -> bool {
        matches!(self.0, State::Overload { expiry } if now < expiry)
    }

    /// Whether the delay is excessive without a stall, and may still be that of a burst.
    pub fn is_observing(&self) -> bool {
        matches!(self.0, State::Burst { .. })
    }

    /// An entry has come from the backlog of an earlier queue, which is judged there, so it is no growth of this one.
    /// That ends after [`MAX_STALL_DURATION`], because such entries can cause others for ever.
    pub fn record_late_arrival(&mut self, now: MonotonicTime) {
        if let State::Burst { start, initial_length, .. } = &mut self.0
            && now < *start + MAX_STALL_DURATION
        {
            *initial_length += 1;
        }
    }

    /// An entry has left the queue, which has `length` more and delays them by `delay`. No overload begins while
    /// `stalls` explains that delay.
    pub fn record_departure(
        &mut self,
        now: MonotonicTime,
        delay: Duration,
        length: u64,
        stalls: &mut StallDetector,
    ) {
        let is_stalled = stalls.explain_delay(now, delay);
        let start_period = |start, has_persisted| State::Burst {
            start,
            period_start: now,
            initial_length: length,
            departure_count: 0,
            has_persisted,
        };
        let is_overloaded = self.is_overloaded_at(now);
        match &mut self.0 {
            _ if delay <= MAX_QUEUE_DELAY && is_overloaded => {}
            _ if !is_overloaded && (is_stalled || delay <= MAX_QUEUE_DELAY) => {
                self.0 = State::Normal
            }
            State::Overload { .. } => *self = Self::from_overload(now),
            State::Normal => self.0 = start_period(now, false),
            State::Burst {
                start,
                period_start,
                initial_length,
                departure_count,
                has_persisted,
            } => {
                *departure_count += 1;
                let elapsed = now.duration_since(*period_start);
                let is_urgent = elapsed >= OBSERVATION_PERIOD / 4
                    && elapsed.as_micros() * u128::from(length)
                        > MAX_BURST_DELAY.as_micros() * u128::from(*departure_count);
                if elapsed < OBSERVATION_PERIOD && !is_urgent {
                    return;
                }
                let shrink_count = initial_length.saturating_sub(length);
                let persists = shrink_count * MAX_DEPARTURES_PER_SHRINK < *departure_count;
                match persists && *has_persisted {
                    true => *self = Self::from_overload(now),
                    false => self.0 = start_period(*start, persists),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Runs a queue that serves one entry in a millisecond, except while it `is_stopped`. Returns the times
    /// at which it was overloaded.
    fn list_overloaded_times_ms(
        is_stopped: impl Fn(u64) -> bool,
        count_arrivals: impl Fn(u64) -> u64,
    ) -> Vec<u64> {
        let (mut detector, mut length) = (OverloadDetector::default(), 0);
        let mut stalls = StallDetector::default();
        let is_overloaded = |&time_ms: &u64| {
            let now = MonotonicTime(1000 * time_ms);
            (0..count_arrivals(time_ms)).for_each(|_| stalls.record_input(now));
            length += count_arrivals(time_ms);
            if length > 0 && !is_stopped(time_ms) {
                length -= 1;
                let delay = Duration::from_millis(length);
                stalls.record_departure(now);
                detector.record_departure(now, delay, length, &mut stalls);
            }
            detector.is_overloaded()
        };
        (0..20_000).filter(is_overloaded).collect()
    }

    #[test]
    fn growing_backlog_is_an_overload_from_a_second_of_work_until_three_seconds_after_it_is_gone() {
        let count_arrivals = |time_ms| if time_ms < 2000 { 3 } else { time_ms % 2 };
        let times_ms = list_overloaded_times_ms(|_| false, count_arrivals);
        assert!((500..=525).contains(&times_ms[0]), "time_ms={}", times_ms[0]);
        assert!((12_790..12_810).contains(times_ms.last().unwrap()), "{:?}", times_ms.last());
    }

    #[test]
    fn slowly_growing_backlog_is_an_overload_a_second_after_its_delay_became_excessive() {
        assert_eq!(list_overloaded_times_ms(|_| false, |time_ms| 1 + time_ms % 2)[0], 1201);
    }

    #[test]
    fn flood_is_an_overload_before_it_has_lasted_a_second() {
        assert_eq!(list_overloaded_times_ms(|_| false, |_| 50)[0], 252);
    }

    #[test]
    fn shrinking_backlog_of_a_batch_or_a_stall_is_no_overload() {
        let count_steady_arrivals = |time_ms| u64::from(time_ms % 10 < 8);
        assert_eq!(
            list_overloaded_times_ms(
                |time_ms| (1000..4000).contains(&time_ms),
                count_steady_arrivals
            ),
            []
        );
        let count_batch_arrivals = |time_ms| if time_ms < 100 { 100 } else { time_ms % 2 };
        assert_eq!(list_overloaded_times_ms(|_| false, count_batch_arrivals), []);
    }

    #[test]
    fn slow_second_is_no_overload_but_a_lasting_slowdown_is() {
        let count_arrivals = |time_ms| time_ms % 2;
        let list_times_ms = |slow_ms: Range<u64>| {
            list_overloaded_times_ms(
                |time_ms| slow_ms.contains(&time_ms) && time_ms % 10 > 0,
                count_arrivals,
            )
        };
        assert_eq!(list_times_ms(3000..4900), []);
        let time_ms = list_times_ms(3000..20_000)[0];
        assert!((5000..5500).contains(&time_ms), "time_ms={time_ms}");
    }

    #[test]
    fn consecutive_bursts_do_not_add_up() {
        let count_arrivals = |time_ms| if time_ms % 1000 < 300 { 3 } else { 0 };
        assert_eq!(list_overloaded_times_ms(|_| false, count_arrivals), []);
    }

    #[test]
    fn each_cause_is_found_by_its_name() {
        for (cause, name) in CAUSE_NAMES {
            assert_eq!((cause.get_name(), Cause::from_name(name)), (name, cause));
        }
        assert_eq!(Cause::from_name("a later cause"), Cause::Unknown);
    }
}
