"""Lets application threads and tasks wait for the driver's thread without sharing a lock with it.

A signal handler can run, and raise, between any two operations of the main thread. That can leave
the lock of a `threading.Condition`, `Event` or `concurrent.futures.Future` held for ever. So the
driver's thread never waits for an application thread, and each side publishes with one atomic
operation.
"""

import asyncio
import contextlib
import threading
from collections.abc import Callable, Generator
from queue import Empty, SimpleQueue
from typing import Any

Predicate = Callable[[], bool]


class Waiters(dict[Callable[[], object], Predicate]):
    """Maps each wake-up callback to what it waits for.

    A waiter registers before it evaluates its predicate, and the driver's thread changes the state
    before it calls `wake_ready`, so no wake-up is lost.
    """

    __slots__ = ()

    def wake_ready(self) -> None:
        if self:
            for wake, is_ready in self.copy().items():
                if is_ready():
                    wake()

    def wait_until(self, is_ready: Predicate, timeout_s: float) -> bool:
        """Returns False after `timeout_s`, which can be `math.inf`."""
        if is_ready():
            return True
        wakeups: SimpleQueue[None] = SimpleQueue()

        def wake() -> None:
            wakeups.put(None)

        try:
            self[wake] = is_ready
            if not is_ready():
                wakeups.get(
                    timeout=max(0, timeout_s) if timeout_s < threading.TIMEOUT_MAX else None
                )
        except Empty:
            return False
        finally:
            self.pop(wake, None)
        return True

    def await_until(self, is_ready: Predicate) -> Generator[Any, None, None]:
        if is_ready():
            return
        loop = asyncio.get_running_loop()
        future = loop.create_future()

        def resolve_future() -> None:
            if not future.done():
                future.set_result(None)

        def wake() -> None:
            # The loop may be closed.
            with contextlib.suppress(RuntimeError):
                loop.call_soon_threadsafe(resolve_future)

        try:
            self[wake] = is_ready
            if not is_ready():
                yield from future
        finally:
            self.pop(wake, None)
