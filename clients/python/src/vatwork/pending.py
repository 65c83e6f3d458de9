"""A request in progress."""

import asyncio
import threading
from collections.abc import Callable, Generator
from concurrent.futures import Future
from typing import Any

from vatwork._dispatcher import Submission
from vatwork.errors import ResultTimeoutError
from vatwork.v1.gateway_pb2 import Response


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
        self._wait_for_future(self._submission.find_future(needs_outcome=False), timeout_s)
        if not self._submission.is_acknowledged:
            self._submission.get_response()

    def wait_for_result(self, timeout_s: float | None = None) -> Any:
        self._wait_for_future(self._submission.find_future(needs_outcome=True), timeout_s)
        return self._decode_response(self._submission.get_response())

    def __await__(self) -> Generator[Any, None, Any]:
        if future := self._submission.find_future(needs_outcome=True):
            yield from asyncio.wrap_future(future).__await__()
        return self._decode_response(self._submission.get_response())

    def _wait_for_future(self, future: Future[None] | None, timeout_s: float | None) -> None:
        if future is None:
            return
        timeout_s = self._timeout_s if timeout_s is None else timeout_s
        try:
            future.result(timeout_s if timeout_s < threading.TIMEOUT_MAX else None)
        except TimeoutError:
            raise ResultTimeoutError(timeout_s, self) from None
