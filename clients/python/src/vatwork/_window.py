"""The client's one congestion control: a window for each method of each target of a session.

A window has no limit until a sign of overload. Each sign cuts the limit. Prompt answers raise it
and soon remove it, and so, more slowly, does time. A session that sheds load refuses the excess
before it is encoded, numbered or sent, and any other session delays it.
The rules are those of the Rust client.
"""

import math
from collections.abc import Hashable
from dataclasses import dataclass, field

from vatwork._stalls import StallDetector
from vatwork._waiters import Waiters
from vatwork.errors import Overload, OverloadedError

MAX_UNACKNOWLEDGED_BYTES = 128 << 20
MESSAGE_OVERHEAD_BYTES = 2048
MIN_LIMIT = 1
REDUCTION_FACTOR = 0.75
# A limit is multiplied by 2^(t^2) at t seconds after the last sign, so after this long it is void.
LIMIT_LIFETIME_S = 5.0
# From this long after the last sign, prompt answers that were hardly queued remove the limit.
RECOVERY_TIME_S = 0.25
MAX_RECOVERED_QUEUE_DELAY_S = 0.025
RETRY_DELAY_S = 0.05
MIN_PRUNED_WINDOW_COUNT = 64
MAX_QUEUE_DELAY_S = 0.1
OBSERVATION_PERIOD_S = 0.5
# A period ends after a quarter of that if the backlog would take longer than this to clear.
MAX_BURST_DELAY_S = 0.75
MAX_DEPARTURES_PER_SHRINK = 20
OVERLOAD_EXPIRY_S = 3.0
CLIENT_OVERLOAD = Overload("client_queue")


@dataclass(slots=True)
class ClientBudget:
    """Shared by a client's windows with the same `sheds_load`."""

    unacknowledged_bytes: int = 0
    waiters: Waiters = field(default_factory=Waiters)


@dataclass(slots=True)
class OverloadDetector:
    """A queue is overloaded if its delay is excessive and it does not shrink for two periods."""

    expiry_time: float = -math.inf
    period_start_time: float | None = None
    initial_length: int = 0
    departure_count: int = 0
    has_persisted: bool = False
    stalls: StallDetector = field(default_factory=StallDetector)

    def record_departure(self, now: float, delay_s: float, length: int) -> bool:
        """Returns whether `delay_s` is excessive and the queue is overloaded."""
        if self.stalls.record_departure(now, delay_s) or delay_s <= MAX_QUEUE_DELAY_S:
            self.period_start_time = None
        if delay_s <= MAX_QUEUE_DELAY_S:
            return False
        is_overloaded = now < self.expiry_time
        self.departure_count += 1
        start_time = self.period_start_time
        elapsed_s = math.inf if start_time is None else now - start_time
        is_urgent = elapsed_s * length > MAX_BURST_DELAY_S * self.departure_count
        if elapsed_s >= OBSERVATION_PERIOD_S / (4 if is_urgent else 1):
            shrink_count = self.initial_length - length
            persists = (
                start_time is not None
                and shrink_count * MAX_DEPARTURES_PER_SHRINK < self.departure_count
            )
            is_overloaded |= persists and self.has_persisted
            self.period_start_time, self.has_persisted = now, persists
            self.initial_length, self.departure_count = length, 0
        if is_overloaded:
            self.expiry_time = now + OVERLOAD_EXPIRY_S
        return is_overloaded


@dataclass(slots=True)
class Window:
    """Application threads write only `issued_serial_number`, so an interrupt corrupts no count."""

    budget: ClientBudget
    sheds_load: bool
    issued_serial_number: int = 0
    entered_serial_number: int = 0
    unanswered_count: int = 0
    unsent_count: int = 0
    unacknowledged_bytes: int = 0
    detector: OverloadDetector = field(default_factory=OverloadDetector)
    reduction_time: float = -math.inf
    growth_start_time: float = -math.inf
    reduced_limit: float = math.inf
    confirmed_limit: float = 0
    """The highest limit that messages since `growth_start_time` have shown to be safe."""
    min_latency_s: float = math.inf
    mean_latency_s: float = 0
    """Over about as many answers as were outstanding together."""
    overload: Overload = CLIENT_OVERLOAD

    def get_limit(self, now: float) -> float:
        age_s = now - self.growth_start_time
        if age_s >= LIMIT_LIFETIME_S:
            return math.inf
        return max(self.confirmed_limit, self.reduced_limit * math.exp2(age_s**2))

    def count_messages(self) -> int:
        """Includes those not yet received by the driver, and interrupted ones until the next."""
        return self.unanswered_count + max(
            0, self.issued_serial_number - self.entered_serial_number
        )

    def has_free_bytes(self) -> bool:
        """A window can take only as many bytes as remain free, so it leaves some for the others."""
        weighted_bytes = self.budget.unacknowledged_bytes + self.unacknowledged_bytes
        return weighted_bytes < MAX_UNACKNOWLEDGED_BYTES

    def wait_for_capacity(self, now: float, timeout_s: float) -> None:
        """Raises `OverloadedError` after `timeout_s`, or at once if the session sheds load."""
        if self.sheds_load and self.count_messages() >= self.get_limit(now):
            raise OverloadedError(RETRY_DELAY_S, self.overload)
        if not self.budget.waiters.wait_until(
            self.has_free_bytes, 0 if self.sheds_load else timeout_s
        ):
            raise OverloadedError(RETRY_DELAY_S, CLIENT_OVERLOAD)

    def issue_permit(self, now: float, argument_bytes: int) -> "Permit":
        byte_count = MESSAGE_OVERHEAD_BYTES + argument_bytes
        self.issued_serial_number = serial_number = self.issued_serial_number + 1
        return Permit(self, now, serial_number, self.count_messages(), byte_count)

    def add_bytes(self, byte_count: int) -> None:
        self.unacknowledged_bytes += byte_count
        self.budget.unacknowledged_bytes += byte_count


class Windows:
    """The windows of one session."""

    def __init__(self, budget: ClientBudget, sheds_load: bool) -> None:
        self._budget = budget
        self._sheds_load = sheds_load
        self._windows: dict[Hashable, Window] = {}
        self._retained_count = 0

    def get_window(self, now: float, order_group: int, method: str) -> Window:
        if window := self._windows.get((order_group, method)):
            return window
        # A window that another thread adds meanwhile is lost, which only resets its limit.
        if len(self._windows) > max(2 * self._retained_count, MIN_PRUNED_WINDOW_COUNT):
            self._windows = {
                key: window
                for key, window in self._windows.copy().items()
                if window.count_messages() or window.get_limit(now) < math.inf
            }
            self._retained_count = len(self._windows)
        window = Window(self._budget, self._sheds_load)
        return self._windows.setdefault((order_group, method), window)


@dataclass(slots=True)
class Permit:
    """Counts one message toward the limits of `window`. Only the driver's thread uses it."""

    window: Window
    entry_time: float
    """That of the submission if the session sheds load, and otherwise of the last attempt."""
    serial_number: int
    position: int
    byte_count: int
    is_sent: bool = False

    def enter_window(self) -> None:
        window = self.window
        window.add_bytes(self.byte_count)
        window.unanswered_count += 1
        window.unsent_count += 1
        window.detector.stalls.record_input(self.entry_time)
        window.entered_serial_number = self.serial_number

    def can_send(self, now: float, in_flight_count: int) -> bool:
        return self.window.sheds_load or in_flight_count < self.window.get_limit(now)

    def report_attempt(self, now: float) -> None:
        """If no shard sees a queue, the wait for the first attempt is the only sign of overload."""
        window = self.window
        if not window.sheds_load:
            self.entry_time = now
            self.position = int(min(self.position, window.get_limit(now)))
        if not self.is_sent:
            self.is_sent = True
            window.unsent_count -= 1
            if window.detector.record_departure(now, now - self.entry_time, window.unsent_count):
                self.report_overload(now, CLIENT_OVERLOAD, 0)

    def report_overload(self, now: float, overload: Overload, in_flight_count: int) -> None:
        """A message that entered the window before the last cut only delays the limit's growth."""
        window = self.window
        old_limit = window.get_limit(now)
        window.growth_start_time, window.confirmed_limit = now, 0
        if min(self.entry_time, now - MAX_QUEUE_DELAY_S) <= window.reduction_time:
            return
        count = window.unanswered_count if window.sheds_load else in_flight_count
        limit = min(old_limit, count) * REDUCTION_FACTOR
        delay_s = now - self.entry_time
        if window.sheds_load and delay_s > 0:
            # The delay is proportional to the position, so this one would have been acceptable.
            limit = min(limit, self.position * MAX_QUEUE_DELAY_S / delay_s)
        window.reduced_limit, window.overload = max(limit, MIN_LIMIT), overload
        window.reduction_time = now

    def report_answer(self, now: float) -> None:
        """The message has its result. That says nothing if it entered before the last sign."""
        window, latency_s = self.window, now - self.entry_time
        answer_count = 1 if window.min_latency_s == math.inf else max(1, self.position)
        window.min_latency_s = min_latency_s = min(window.min_latency_s, latency_s)
        window.mean_latency_s += (latency_s - window.mean_latency_s) / answer_count
        latency_s = window.mean_latency_s
        if window.reduction_time == -math.inf or self.entry_time <= window.growth_start_time:
            return
        max_latency_s = min(MAX_QUEUE_DELAY_S, min_latency_s + MAX_RECOVERED_QUEUE_DELAY_S)
        if now >= window.growth_start_time + RECOVERY_TIME_S and latency_s <= max_latency_s:
            window.reduction_time = window.growth_start_time = -math.inf
            return
        # As in a cut, the latency is taken to be proportional to the position.
        acceptable_latency_s = min_latency_s + MAX_QUEUE_DELAY_S * REDUCTION_FACTOR
        limit = self.position * acceptable_latency_s / latency_s if latency_s > 0 else math.inf
        window.confirmed_limit = max(window.confirmed_limit, limit)

    def release(self, is_answered: bool) -> None:
        """Releases the bytes of a saved message, and also the count of an answered one."""
        self.window.add_bytes(-self.byte_count)
        self.window.unanswered_count -= is_answered
        self.byte_count = 0
        self.window.budget.waiters.wake_ready()
