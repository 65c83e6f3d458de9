"""Tells the backlog of a stall from that of an overload, by the rules of the Rust client.

In an overload the input has risen. In a stall it has not: the throughput has fallen, or the input
has come all at once. Each backlog can be a stall only once, and for a limited time.
"""

import math
from dataclasses import dataclass

PERIOD_S = 0.1
AVERAGING_TIME_S = 1.0
MIN_BACKLOG_DELAY_S = 0.05
# A period is slow if its throughput is below this share of the usual one.
MIN_THROUGHPUT_SHARE = 0.9
# An input above this multiple of the usual one ends a stall.
MAX_INPUT_FACTOR = 1.25
MAX_SLOW_DURATION_S = 2.0
# For a stall and the draining of its backlog. Periods without a departure do not count.
MAX_STALL_DURATION_S = 4.0
DRAIN_TIME_FACTOR = 3.0
# A burst follows a stall if one of this many periods before its end had under half the usual input.
MAX_PERIODS_AFTER_GAP = 3
# Such a time without an event is a pause if at least `MIN_MISSED_COUNT` departures are usual in it.
MIN_PAUSE_S, MAX_PAUSE_S = 0.02, 0.5
MIN_MISSED_COUNT = 10


def estimate_noise(expected_count: float) -> float:
    """Two standard deviations of a number of independent events with that mean."""
    return 2 * math.sqrt(expected_count)


@dataclass(slots=True)
class Stall:
    remaining_duration_s: float
    input_rate: float
    """It would have given `expected_input_count` since the start, instead of `input_count`."""
    expected_input_count: float = 0
    input_count: int = 0
    slow_duration_s: float = 0


@dataclass(slots=True)
class StallDetector:
    period_start_time: float | None = None
    input_count: int = 0
    departure_count: int = 0
    has_backlog: bool = False
    has_pause: bool = False
    last_event_time: float = -math.inf
    earlier_input_counts: tuple[int, int] = (0, 0)
    period_count_since_gap: int = 0
    usual_input_rate: float = 0
    usual_departure_rate: float = 0
    stall: Stall | None = None
    has_expired: bool = False

    def record_input(self, now: float) -> None:
        self._advance_time(now)
        self.input_count += 1

    def record_departure(self, now: float, delay_s: float) -> bool:
        """Returns whether a stall explains `delay_s`."""
        self._advance_time(now)
        self.departure_count += 1
        self.has_backlog |= delay_s > MIN_BACKLOG_DELAY_S
        return self.stall is not None

    def _advance_time(self, now: float) -> None:
        if self.period_start_time is None:
            self.period_start_time = now
        gap_s = now - self.last_event_time
        self.last_event_time = max(self.last_event_time, now)
        if MIN_PAUSE_S <= gap_s < MAX_PAUSE_S:
            self.has_pause |= self.usual_departure_rate * gap_s >= MIN_MISSED_COUNT
        if now >= self.period_start_time + PERIOD_S:
            duration_s = now - self.period_start_time
            is_gap = 2 * self.input_count <= self.usual_input_rate * duration_s
            self._judge_period(duration_s)
            self.period_count_since_gap = 0 if is_gap else self.period_count_since_gap + 1
            self.earlier_input_counts = (self.earlier_input_counts[1], self.input_count)
            self.period_start_time, self.has_backlog, self.has_pause = now, False, False
            self.input_count = self.departure_count = 0

    def _judge_period(self, duration_s: float) -> None:
        input_rate, departure_rate = (
            self.input_count / duration_s,
            self.departure_count / duration_s,
        )
        min_count = MIN_THROUGHPUT_SHARE * self.usual_departure_rate * duration_s
        is_slow = self.departure_count < min_count - estimate_noise(min_count)
        if stall := self.stall:
            is_input_delayed = stall.input_count < MIN_THROUGHPUT_SHARE * stall.expected_input_count
        else:
            is_input_delayed = self.has_pause and is_slow and not self.has_expired
        if not self.has_backlog and not is_input_delayed and (departure_rate or not input_rate):
            weight = duration_s / (duration_s + AVERAGING_TIME_S)
            self.usual_input_rate += weight * (input_rate - self.usual_input_rate)
            self.usual_departure_rate += weight * (departure_rate - self.usual_departure_rate)
            self.stall, self.has_expired = None, False
            return
        if self.stall is None and not self.has_expired:
            self.stall = self._detect_stall(is_slow, max(input_rate, self.usual_input_rate))
        if (stall := self.stall) is None:
            return
        stall.input_count += self.input_count
        stall.expected_input_count += stall.input_rate * duration_s
        running_time_s = min(duration_s, 2 * PERIOD_S) if departure_rate else 0
        stall.remaining_duration_s -= running_time_s
        stall.slow_duration_s += running_time_s * is_slow
        max_count = MAX_INPUT_FACTOR * stall.expected_input_count
        if (
            stall.input_count > max_count + estimate_noise(max_count)
            or stall.slow_duration_s > MAX_SLOW_DURATION_S
            or stall.remaining_duration_s <= 0
        ):
            self.stall, self.has_expired = None, True

    def _detect_stall(self, is_slow: bool, input_rate: float) -> Stall | None:
        if is_slow:
            return Stall(MAX_STALL_DURATION_S, self.usual_input_rate)
        expected_count = 2 * PERIOD_S * input_rate
        burst_count = sum(self.earlier_input_counts) - expected_count
        follows_gap = self.period_count_since_gap < MAX_PERIODS_AFTER_GAP
        if not follows_gap or burst_count <= expected_count + estimate_noise(expected_count):
            return None
        duration_s = DRAIN_TIME_FACTOR * burst_count / input_rate if input_rate else math.inf
        return Stall(min(duration_s, MAX_STALL_DURATION_S), input_rate)
