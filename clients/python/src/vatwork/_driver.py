"""The thread that runs a client's dispatcher over a stream to any reachable node."""

import contextlib
import math
import os
import threading
import time
from collections.abc import Callable
from queue import Empty, SimpleQueue
from typing import cast

from vatwork._connections import Connections
from vatwork._dispatcher import Dispatcher, Submission, copy_error
from vatwork._page_reads import PageRead, PageReads
from vatwork._stream import StreamEvent
from vatwork._waiters import Waiters
from vatwork.config import ClientConfig
from vatwork.errors import ClientClosedError, VatworkError
from vatwork.pending import PendingOperation, Result, Steps
from vatwork.v1.gateway_pb2 import Response, ServerFrame, Topology
from vatwork.v1.session_pb2 import AllocatedId

MAINTENANCE_INTERVAL_S = 0.25
CLOSING_TIMEOUT_S = 2.0

Event = Submission | PageRead | StreamEvent | None


class Driver:
    """Only the driver's thread uses the dispatcher. Other threads send it events."""

    def __init__(self, config: ClientConfig, timeout_s: float) -> None:
        self.timeout_s = timeout_s
        self.maintenance_tasks: set[Callable[[float], None]] = set()
        """Called periodically on the driver's thread, with the monotonic time."""
        self.closing_tasks: set[Callable[[], Steps[None]]] = set()
        """Cleanup that `close` attempts for up to `CLOSING_TIMEOUT_S` in total."""
        self.takeover_listeners: set[Callable[[AllocatedId, int], None]] = set()
        """Called with the ID of each session that this client takes over, and its new owner."""
        self._process_id = os.getpid()
        self._dispatcher = Dispatcher()
        self._events: SimpleQueue[Event] = SimpleQueue()
        self._page_reads = PageReads(lambda: self._events.put(None))
        self._is_closing = self._has_stopped = False
        self._state_waiters = Waiters()
        self._final_error: VatworkError | None = None
        """Set before the driver's thread reads `_events` for the last time."""
        self._connections = Connections(config, self._events.put)
        try:
            threading.Thread(target=self._run, name="vatwork-driver", daemon=True).start()
            self._state_waiters.wait_until(
                lambda: self._has_stopped or self._connections.topology is not None, math.inf
            )
        except BaseException:
            self._is_closing = True
            raise
        if self._final_error is not None:
            raise copy_error(self._final_error)

    def get_topology(self) -> Topology:
        assert self._connections.topology is not None
        return self._connections.topology

    def check_process(self) -> None:
        """A forked process has neither the driver's thread nor a usable stream."""
        if os.getpid() != self._process_id:
            error = ClientClosedError(
                f"the client belongs to process_id={self._process_id}; create a Client after fork"
            )
            error.is_outcome_unknown = False
            raise error

    def submit_request(self, submission: Submission | PageRead) -> None:
        self.check_process()
        if self._final_error is None:
            self._events.put(submission)
        if self._final_error is not None:
            # Earlier submissions fail first.
            self._wait_until_stopped()
            submission.set_error(self._final_error)

    def perform_request(self, submission: Submission) -> Steps[Response]:
        self.submit_request(submission)
        yield submission
        return submission.get_response()

    def run_operation(self, steps: Steps[Result]) -> Result:
        """After a timeout, the exception's `pending` continues `steps`."""
        return cast(Result, PendingOperation(steps, self.timeout_s).wait_for_result())

    def close(self) -> None:
        if os.getpid() != self._process_id:
            return  # The thread and the sessions belong to the parent.
        deadline = time.monotonic() + CLOSING_TIMEOUT_S
        for task in self.closing_tasks.copy():
            with contextlib.suppress(VatworkError):
                PendingOperation(task(), max(0, deadline - time.monotonic())).wait_for_result()
        self._is_closing = True
        self._events.put(None)
        self._wait_until_stopped()

    def _wait_until_stopped(self) -> None:
        self._state_waiters.wait_until(lambda: self._has_stopped, math.inf)

    def _run(self) -> None:
        final_error: VatworkError = ClientClosedError("the client is closed")
        try:
            self._exchange_frames()
        except VatworkError as error:
            final_error = error
        finally:
            self._connections.close()
            # In submission order, so that a session's `close` fails after its earlier commands.
            self._dispatcher.fail_submissions(final_error)
            self._page_reads.fail_reads(final_error)
            self._final_error = final_error
            for event in self._take_events(0):
                if isinstance(event, Submission | PageRead):
                    event.set_error(final_error)
            self._has_stopped = True
            self._state_waiters.wake_ready()

    def _exchange_frames(self) -> None:
        maintenance_time = 0.0
        while not self._is_closing:
            now = time.monotonic()
            if maintenance_time <= now:
                maintenance_time = now + MAINTENANCE_INTERVAL_S
                for task in self.maintenance_tasks.copy():
                    task(now)
            deadline = min(maintenance_time, self._send_requests(now))
            for event in self._take_events(max(0, deadline - now)):
                if isinstance(event, Submission):
                    self._dispatcher.add_submission(event)
                elif isinstance(event, PageRead):
                    self._page_reads.add_read(event)
                elif event is not None:
                    self._handle_stream_event(event, time.monotonic())

    def _send_requests(self, now: float) -> float:
        """Returns when to call it again."""
        connections, dispatcher, deadline = self._connections, self._dispatcher, math.inf
        if stream := connections.active:
            byte_count = stream.send_requests(dispatcher.take_requests(now))
            connections.liveness.record_requests(now, byte_count)
            deadline = dispatcher.get_deadline(now)
        is_stalled = self._page_reads.poll(stream) or dispatcher.is_stalled(now)
        is_waiting = dispatcher.is_waiting() or self._page_reads.is_waiting()
        poll_time = connections.poll(now, is_stalled, is_waiting)
        if stream is not connections.active:
            dispatcher.handle_stream_loss(now)
            return now
        return min(deadline, poll_time)

    def _take_events(self, timeout_s: float) -> list[Event]:
        try:
            first_event = self._events.get(timeout=timeout_s)
        except Empty:
            return []
        return [first_event, *(self._events.get() for _ in range(self._events.qsize()))]

    def _handle_stream_event(self, event: StreamEvent, now: float) -> None:
        stream, previous_stream = event[0], self._connections.active
        match event[1]:
            case ServerFrame() as frame:
                self._connections.handle_frame(stream)
                if stream is previous_stream:
                    self._dispatcher.handle_frame(frame, now)
                elif frame.responses:
                    self._dispatcher.handle_misdirected_response(now)
            case Topology() as topology:
                self._connections.handle_topology(stream, topology, now)
                self._state_waiters.wake_ready()
            case error:
                self._connections.handle_failure(stream, error, now)
        if previous_stream and previous_stream is not self._connections.active:
            self._dispatcher.handle_stream_loss(now)
