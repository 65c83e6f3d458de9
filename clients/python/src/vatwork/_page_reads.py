"""Keeps one `ReadStream` call for each unanswered read, on the driver's active connection.

The node reads the partitions. A read changes nothing, so it is simply repeated on the next node.
A repetition would have a later end, so a read from the end first takes its cursor without waiting.
"""

from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from typing import Any

import grpc

from vatwork import errors
from vatwork._dispatcher import copy_error
from vatwork._stream import Stream
from vatwork._waiters import Waiters
from vatwork.v1.stream_pb2 import ReadStreamRequest, ReadStreamResponse

FINAL_ERROR_TYPES: dict[grpc.StatusCode, type[errors.VatworkError]] = {
    grpc.StatusCode.UNAUTHENTICATED: errors.UnauthenticatedError,
    grpc.StatusCode.PERMISSION_DENIED: errors.PermissionDeniedError,
    grpc.StatusCode.INVALID_ARGUMENT: errors.InvalidRequestError,
    grpc.StatusCode.OUT_OF_RANGE: errors.InvalidRequestError,
    grpc.StatusCode.UNIMPLEMENTED: errors.InvalidRequestError,
}


@dataclass(eq=False, slots=True)
class PageRead:
    request: ReadStreamRequest
    outcome: ReadStreamResponse | errors.VatworkError | None = None
    is_abandoned: bool = False
    waiters: Waiters = field(default_factory=Waiters)
    deferred_wait_ms: int = 0

    def __post_init__(self) -> None:
        if self.request.starts_at_end and not self.request.HasField("cursor"):
            self.deferred_wait_ms, self.request.wait_ms = self.request.wait_ms, 0

    def __await__(self) -> Generator[Any, None, None]:
        return self.waiters.await_until(self.has_outcome)

    def has_outcome(self) -> bool:
        return self.outcome is not None

    def get_response(self) -> ReadStreamResponse:
        """The outcome must have arrived."""
        if isinstance(self.outcome, errors.VatworkError):
            raise copy_error(self.outcome)
        assert self.outcome is not None
        return self.outcome

    def handle_response(self, response: ReadStreamResponse) -> None:
        """Leaves the read without an outcome if it must now wait at the response's cursor."""
        if self.deferred_wait_ms and response.HasField("page") and not response.page.events:
            self.request.cursor = response.page.cursor
            self.request.wait_ms, self.deferred_wait_ms = self.deferred_wait_ms, 0
        else:
            self.outcome = response
            self.waiters.wake_ready()

    def set_error(self, error: errors.VatworkError) -> None:
        self.outcome = error
        self.waiters.wake_ready()


class PageReads:
    """Only the driver's thread uses it."""

    def __init__(self, wake_driver: Callable[[], None]) -> None:
        self._wake_driver = wake_driver
        self._calls: dict[PageRead, tuple[Stream, grpc.Future[ReadStreamResponse]] | None] = {}

    def add_read(self, read: PageRead) -> None:
        self._calls[read] = None

    def is_waiting(self) -> bool:
        return bool(self._calls)

    def poll(self, stream: Stream | None) -> bool:
        """Returns whether the node of `stream` cannot serve a read, so another should be used."""
        is_stalled = False
        for read, attempt in list(self._calls.items()):
            if attempt and attempt[1].done() and attempt[0] is stream:
                if publish_outcome(read, attempt[1]):
                    attempt = self._calls[read] = None
                else:
                    is_stalled = True
            is_finished = read.is_abandoned or read.has_outcome()
            if attempt and (is_finished or attempt[0] is not stream):
                attempt[1].cancel()
                attempt = self._calls[read] = None
            if is_finished:
                del self._calls[read]
            elif stream and not attempt:
                call = stream.read_page(read.request)
                call.add_done_callback(lambda _: self._wake_driver())
                self._calls[read] = (stream, call)
        return is_stalled

    def fail_reads(self, error: errors.VatworkError) -> None:
        while self._calls:
            self._calls.popitem()[0].set_error(error)


def publish_outcome(read: PageRead, call: "grpc.Future[ReadStreamResponse]") -> bool:
    """Returns False if the read must be repeated on another node."""
    try:
        read.handle_response(call.result())
        return True
    except grpc.RpcError as error:
        if error_type := FINAL_ERROR_TYPES.get(error.code()):
            read.set_error(error_type(error.details()))
    return read.has_outcome()
