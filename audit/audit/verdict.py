"""The log and the exit code of an asynchronous reproduction."""

import asyncio
import signal
import sys
import time
import traceback
from collections.abc import Awaitable, Callable

START_S = time.monotonic()


class PromiseViolation(Exception):  # noqa: N818
    """The system broke the promise under test."""


def log_event(message: str) -> None:
    print(f"{time.monotonic() - START_S:6.1f} {message}", flush=True)


def run_reproduction(scenario: Callable[[], Awaitable[str]], timeout_s: float = 240) -> None:
    """Exits with 0 if `scenario` returns, 1 if it raises `PromiseViolation`, and 2 otherwise."""

    async def run_with_timeout() -> str:
        task = asyncio.current_task()
        assert task
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        return await asyncio.wait_for(scenario(), timeout_s)

    try:
        verdict, exit_code = f"HELD: {asyncio.run(run_with_timeout())}", 0
    except PromiseViolation as violation:
        verdict, exit_code = f"BUG: {violation}", 1
    except BaseException as error:
        traceback.print_exc(file=sys.stdout)
        verdict, exit_code = f"UNDECIDED: {error!r}", 2
    print(verdict, flush=True)
    sys.exit(exit_code)
