"""A request in progress."""

import asyncio
import threading
from collections.abc import Callable, Generator
from concurrent.futures import Future
from typing import Any, TypeVar

from vatwork._dispatcher import Submission
from vatwork.errors import ResultTimeoutError
from vatwork.v1.gateway_pb2 import Response

T = TypeVar("T")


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
        return self._submission.request.session.submit.trace

    def wait_for_ack(self, timeout_s: float | None = None) -> None:
        """Returns once the call is saved. It is then delivered even if this process exits."""
        self._wait_for_future(self._submission.acknowledgement, timeout_s)

    def wait_for_result(self, timeout_s: float | None = None) -> Any:
        return self._decode_response(self._wait_for_future(self._submission.response, timeout_s))

    def __await__(self) -> Generator[Any, None, Any]:
        response = yield from asyncio.wrap_future(self._submission.response).__await__()
        return self._decode_response(response)

    def _wait_for_future(self, future: Future[T], timeout_s: float | None) -> T:
        timeout_s = self._timeout_s if timeout_s is None else timeout_s
        try:
            return future.result(timeout_s if timeout_s < threading.TIMEOUT_MAX else None)
        except TimeoutError:
            raise ResultTimeoutError(timeout_s, self) from None
