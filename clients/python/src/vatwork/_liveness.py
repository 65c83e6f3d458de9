"""Detects a silent node by comparing it with another. It takes monotonic time as an argument.

While a request is unanswered, a silent active stream is pinged, and after a timeout the standby
stream too. If that answers first, neither the network nor this process is the cause.
See journal/design/standby-connections.md.
"""

import math

from vatwork._stream import Stream

# Twice this is less than the silence after which nodes replace a leader.
MIN_TIMEOUT_S = 0.04
MAX_TIMEOUT_S = 32.0
# How long a longer timeout outlasts the switch that caused it.
TIMEOUT_RETENTION_S = 10.0
# A call that has been pending for `IDLE_DELAY_S` causes pings only at this interval.
IDLE_PING_INTERVAL_S = 0.2
IDLE_DELAY_S = 1.0
# On a slower link, a ping behind a large request causes a switch and a longer timeout.
MIN_BYTES_PER_S = 4_000_000


class LivenessMonitor:
    def __init__(self) -> None:
        self._timeout_s = MIN_TIMEOUT_S
        self._switch_time = self._activity_time = -math.inf
        self.restart()

    def restart(self) -> None:
        """The active stream has delivered a frame, or is new."""
        self._silence_start_time = self._ping_time = math.inf
        self._transfer_s = 0.0
        self._is_standby_pinged = self._has_standby_answered = False

    def record_requests(self, now: float, byte_count: int) -> None:
        if byte_count:
            self._activity_time = now
            # Later requests are behind the ping.
            if self._ping_time == math.inf:
                self._transfer_s += byte_count / MIN_BYTES_PER_S

    def record_standby_frame(self) -> None:
        self._has_standby_answered = self._is_standby_pinged

    def should_switch(self) -> bool:
        return self._has_standby_answered

    def record_switch(self, now: float) -> None:
        """A ping also waits behind a large response on a slow link, so the timeout doubles."""
        self._timeout_s = min(2 * self._get_timeout(now), MAX_TIMEOUT_S)
        self._switch_time = now

    def send_pings(self, now: float, is_waiting: bool, active: Stream, standby: Stream) -> float:
        """Returns when to call it again. `is_waiting` tells whether a request is unanswered."""
        if not is_waiting:
            self.restart()
            return math.inf
        self._silence_start_time = min(self._silence_start_time, now)
        if self._ping_time == math.inf:
            is_idle = self._activity_time + IDLE_DELAY_S <= now
            deadline = self._silence_start_time + (
                IDLE_PING_INTERVAL_S if is_idle else MIN_TIMEOUT_S
            )
            if now < deadline:
                return deadline
            self._ping_time = now
            active.send_ping()
        if not self._is_standby_pinged:
            deadline = self._ping_time + self._get_timeout(now) + self._transfer_s
            if now < deadline:
                return deadline
            self._is_standby_pinged = True
            standby.send_ping()
        return math.inf

    def _get_timeout(self, now: float) -> float:
        is_retained = now < self._switch_time + 2 * self._timeout_s + TIMEOUT_RETENTION_S
        return self._timeout_s if is_retained else MIN_TIMEOUT_S
