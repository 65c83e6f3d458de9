"""Refuses a session's excess messages before they are encoded, numbered or sent.

It follows the rules of the Rust client, which docs/overload.md states.
"""

import math
import threading
from collections import Counter
from collections.abc import Hashable
from dataclasses import dataclass, field

from vatwork.errors import OverloadedError

MAX_UNACKNOWLEDGED_BYTES = 128 << 20
MESSAGE_OVERHEAD_BYTES = 4096
MIN_LIMIT = 8
REDUCTION_FACTOR = 0.75
MIN_REDUCTION_INTERVAL_S = 0.1
LIMIT_DOUBLING_TIME_S = 1.0
MAX_DOUBLING_COUNT = 64
GENERATION_DURATION_S = 2.0
MAX_ACK_DELAY_S = 0.15
MIN_BACKLOG_BYTES = 1 << 20
MAX_BURST_DURATION_S = 1.0
BURST_EXPIRY_S = 0.5
OVERLOAD_EXPIRY_S = 3.0
RETRY_DELAY_S = 0.05


class ClientBudget:
    """Shared by a client's limiters. Its lock guards them all."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.unacknowledged_bytes = 0


@dataclass(slots=True)
class Generation:
    """The unanswered messages that were submitted in one period."""

    start_time: float = -math.inf
    total_count: int = 0
    target_counts: Counter[Hashable] = field(default_factory=Counter)


class Limiter:
    def __init__(self, budget: ClientBudget) -> None:
        self._budget = budget
        self._unacknowledged_bytes = 0
        self._current, self._previous = Generation(), Generation()
        self._reduced_limit, self._reduction_time = math.inf, -math.inf
        self._delay_start_time = self._delay_expiry_time = -math.inf
        self._is_overloaded = False
        self._min_ack_latency_s = math.inf

    def check_capacity(self, now: float, target: Hashable) -> None:
        """Raises `OverloadedError` if a message to `target` would exceed a limit."""
        with self._budget.lock:
            if (age_s := now - self._current.start_time) >= GENERATION_DURATION_S:
                is_recent = age_s < 2 * GENERATION_DURATION_S
                self._previous = self._current if is_recent else Generation()
                self._current = Generation(now)
            weighted_bytes = self._budget.unacknowledged_bytes + self._unacknowledged_bytes
            is_at_limit = self._get_weighted_count(target) >= self._get_limit(now)
        if is_at_limit or weighted_bytes >= MAX_UNACKNOWLEDGED_BYTES:
            raise OverloadedError(RETRY_DELAY_S)

    def issue_permit(self, now: float, target: Hashable, argument_bytes: int) -> "Permit":
        with self._budget.lock:
            permit = Permit(
                self,
                self._current,
                target,
                now,
                self._get_weighted_count(target),
                MESSAGE_OVERHEAD_BYTES + argument_bytes,
            )
            self._add_bytes(permit.byte_count)
            self._current.total_count += 1
            self._current.target_counts[target] += 1
        return permit

    def release_permit(self, permit: "Permit", is_answered: bool) -> None:
        """Releases the bytes of a saved message, and also the count of an answered one."""
        with self._budget.lock:
            self._add_bytes(-permit.byte_count)
            permit.byte_count = 0
            permit.generation.total_count -= is_answered
            permit.generation.target_counts[permit.target] -= is_answered

    def report_overload(self, permit: "Permit", now: float) -> None:
        """A message that predates the last reduction says nothing new."""
        with self._budget.lock:
            if min(permit.issue_time, now - MIN_REDUCTION_INTERVAL_S) > self._reduction_time:
                limit = min(self._get_limit(now), self._get_weighted_count(permit.target))
                self._reduced_limit, self._reduction_time = (
                    max(limit * REDUCTION_FACTOR, MIN_LIMIT),
                    now,
                )

    def report_ack(self, permit: "Permit", now: float) -> None:
        latency_s = now - permit.issue_time
        self._min_ack_latency_s = min(self._min_ack_latency_s, latency_s)
        target_latency_s = self._min_ack_latency_s + MAX_ACK_DELAY_S
        if latency_s <= target_latency_s or self._unacknowledged_bytes < MIN_BACKLOG_BYTES:
            if not self._is_overloaded:
                self._delay_expiry_time = -math.inf
            return
        if now >= self._delay_expiry_time:
            self._delay_start_time = now
        self._is_overloaded = is_overload = now - self._delay_start_time >= MAX_BURST_DURATION_S
        self._delay_expiry_time = now + (OVERLOAD_EXPIRY_S if is_overload else BURST_EXPIRY_S)
        # Latency is proportional to the backlog, so this limit would have met the target.
        limit = max(permit.weighted_count * target_latency_s / latency_s, MIN_LIMIT)
        with self._budget.lock:
            if is_overload and limit < self._get_limit(now):
                self._reduced_limit, self._reduction_time = limit, now

    def _add_bytes(self, byte_count: int) -> None:
        self._unacknowledged_bytes += byte_count
        self._budget.unacknowledged_bytes += byte_count

    def _get_limit(self, now: float) -> float:
        doubling_count = (now - self._reduction_time) / LIMIT_DOUBLING_TIME_S
        return self._reduced_limit * math.exp2(min(doubling_count, MAX_DOUBLING_COUNT))

    def _get_weighted_count(self, target: Hashable) -> int:
        current, previous = self._current, self._previous
        total_count = current.total_count + previous.total_count
        return total_count + current.target_counts[target] + previous.target_counts[target]


@dataclass(slots=True)
class Permit:
    """Counts one message toward the limits of `limiter`."""

    limiter: Limiter
    generation: Generation
    target: Hashable
    issue_time: float
    weighted_count: int
    byte_count: int
