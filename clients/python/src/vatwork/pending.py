"""A request in progress."""

import asyncio
import threading
from collections.abc import Callable, Generator
from concurrent.futures import Future
from typing import Any, TypeVar

from vatwork._dispatcher import Submission, copy_error
from vatwork.errors import ResultTimeoutError, VatworkError
from vatwork.v1.gateway_pb2 import Request, Response

Result = TypeVar("Result")
Steps = Generator[Submission, None, Result]
"""An operation that yields each submitted request, and continues once that has its outcome."""


class Pending:
    """Resent until it is answered, whether or not anybody waits. It can also be awaited.

    A `timeout_s` of None means the client's, and `math.inf` means no timeout.
    """

    def __init__(
        self, submission: Submission, decode_response: Callable[[Response], Any], timeout_s: float
    ) -> None:
        self._submission = submission
        self._decode_response = decode_response
        self._timeout_s = timeout_s
        self._awaited: tuple[Future[None], asyncio.Future[None]] | None = None

    @property
    def trace(self) -> int:
        """The ID under which `vatwork trace` finds what this call causes."""
        return self._submission.trace

    def wait_for_ack(self, timeout_s: float | None = None) -> None:
        """Returns once the call is saved. It is then delivered even if this process exits."""
        self._wait_for_future(self._submission.find_future(needs_outcome=False), timeout_s)
        if not self._submission.is_acknowledged:
            self._submission.get_response()

    def wait_for_result(self, timeout_s: float | None = None) -> Any:
        self._wait_for_future(self._submission.find_future(needs_outcome=True), timeout_s)
        return self._decode_response(self._submission.get_response())

    def __await__(self) -> Generator[Any, None, Any]:
        if future := self._submission.find_future(needs_outcome=True):
            yield from self._wrap_future(future).__await__()
        return self._decode_response(self._submission.get_response())

    def _wrap_future(self, future: Future[None]) -> asyncio.Future[None]:
        """Reuses the wrapper, because `future` keeps a callback for each until it is done."""
        loop, awaited = asyncio.get_running_loop(), self._awaited
        if awaited is None or awaited[0] is not future or awaited[1].get_loop() is not loop:
            awaited = self._awaited = (future, asyncio.wrap_future(future))
        return asyncio.shield(awaited[1])

    def _wait_for_future(self, future: Future[None] | None, timeout_s: float | None) -> None:
        if future is None:
            return
        timeout_s = self._timeout_s if timeout_s is None else timeout_s
        try:
            future.result(timeout_s if timeout_s < threading.TIMEOUT_MAX else None)
        except TimeoutError:
            raise ResultTimeoutError(timeout_s, self) from None


class PendingOperation(Pending):
    """Several requests in turn. Each is submitted only while somebody waits."""

    def __init__(self, steps: Steps[Any], timeout_s: float) -> None:
        self._steps = steps
        self._lock = threading.Lock()
        self._is_finished = False
        self._result: Any = None
        self._error: VatworkError | None = None
        super().__init__(Submission(Request(), 0, outcome=Response()), lambda _: None, timeout_s)

    def wait_for_ack(self, timeout_s: float | None = None) -> None:
        self.wait_for_result(timeout_s)

    def wait_for_result(self, timeout_s: float | None = None) -> Any:
        while future := self._run_steps():
            self._wait_for_future(future, timeout_s)
        return self._result

    def __await__(self) -> Generator[Any, None, Any]:
        while future := self._run_steps():
            yield from self._wrap_future(future).__await__()
        return self._result

    def _run_steps(self) -> Future[None] | None:
        """Returns the future of the unanswered request, or None once the operation has finished."""
        with self._lock:
            while not self._is_finished:
                if future := self._submission.find_future(needs_outcome=True):
                    return future
                # Replaced below, unless an exception such as KeyboardInterrupt ends the steps.
                self._is_finished, self._error = True, VatworkError("the operation was interrupted")
                try:
                    self._submission = next(self._steps)
                    self._is_finished, self._error = False, None
                except StopIteration as stop:
                    self._result, self._error = stop.value, None
                except VatworkError as error:
                    self._error = copy_error(error)
        if self._error is not None:
            raise copy_error(self._error)
        return None
