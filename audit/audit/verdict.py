"""The log and the exit code of a reproduction."""

import asyncio
import os
import signal
import sys
import time
import traceback
from collections.abc import Awaitable, Callable
from typing import NoReturn, TypeVar

Result = TypeVar("Result")
START_S = time.monotonic()


class PromiseViolation(Exception):  # noqa: N818
    """The system broke the promise under test."""


def log_event(message: str) -> None:
    print(f"{time.monotonic() - START_S:6.1f} {message}", flush=True)


def wait_until(predicate: Callable[[], Result], timeout_s: float, interval_s: float = 0.1) -> Result:
    """Returns the first true result of `predicate`, or its last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def run_with_timeout(scenario: Callable[[], Awaitable[Result]], timeout_s: float | None) -> Result:
    """SIGTERM and the timeout cancel `scenario`, so that it stops its nodes."""

    async def await_scenario() -> Result:
        task = asyncio.current_task()
        assert task
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        return await asyncio.wait_for(scenario(), timeout_s)

    return asyncio.run(await_scenario())


def exit_with_verdict(judge: Callable[[], tuple[object, str]]) -> NoReturn:
    """`judge` returns `(has_bug, description)`. Exits with 1 for a bug, 2 if `judge` raises, and 0 otherwise."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        has_bug, description = judge()
        exit_code = int(bool(has_bug))
    except BaseException as error:
        traceback.print_exc()
        exit_code, description = 2, repr(error)
    sys.stderr.flush()
    # The runner reads the last line.
    print(f"{('HELD', 'BUG', 'INCONCLUSIVE')[exit_code]}: {' '.join(str(description).split())}", flush=True)
    # A client's threads would delay a normal exit.
    os._exit(exit_code)


def exit_with_violations(find_violations: Callable[[], list[str] | None]) -> NoReturn:
    def judge() -> tuple[object, str]:
        violations = find_violations()
        return violations, "; ".join(violations or ["no violation"])

    exit_with_verdict(judge)


def run_reproduction(scenario: Callable[[], Awaitable[str]], timeout_s: float = 240) -> NoReturn:
    """`scenario` returns a description, or raises `PromiseViolation`."""

    def judge() -> tuple[bool, str]:
        try:
            return False, run_with_timeout(scenario, timeout_s)
        except PromiseViolation as violation:
            return True, str(violation)

    exit_with_verdict(judge)
