"""A request in progress."""

import threading
from collections.abc import Callable, Generator
from typing import Any, TypeVar

from vatwork._dispatcher import Submission, copy_error
from vatwork._waiters import Predicate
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

    @property
    def trace(self) -> int:
        """The ID under which `vatwork trace` finds what this call causes."""
        return self._submission.trace

    def wait_for_ack(self, timeout_s: float | None = None) -> None:
        """Returns once the call is saved. It is then delivered even if this process exits."""
        self._wait_until(self._submission, self._submission.has_ack_or_outcome, timeout_s)
        if not self._submission.is_acknowledged:
            self._submission.get_response()

    def wait_for_result(self, timeout_s: float | None = None) -> Any:
        self._wait_until(self._submission, self._submission.has_outcome, timeout_s)
        return self._decode_response(self._submission.get_response())

    def __await__(self) -> Generator[Any, None, Any]:
        yield from self._submission.waiters.await_until(self._submission.has_outcome)
        return self._decode_response(self._submission.get_response())

    def _wait_until(
        self, submission: Submission, is_ready: Predicate, timeout_s: float | None
    ) -> None:
        timeout_s = self._timeout_s if timeout_s is None else timeout_s
        if not submission.waiters.wait_until(is_ready, timeout_s):
            raise ResultTimeoutError(timeout_s, self)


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
        while submission := self._run_steps():
            self._wait_until(submission, submission.has_outcome, timeout_s)
        return self._result

    def __await__(self) -> Generator[Any, None, Any]:
        while submission := self._run_steps():
            yield from submission.waiters.await_until(submission.has_outcome)
        return self._result

    def _run_steps(self) -> Submission | None:
        """Returns the unanswered request, or None once the operation has finished."""
        with self._lock:
            while not self._is_finished:
                if not self._submission.has_outcome():
                    return self._submission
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
