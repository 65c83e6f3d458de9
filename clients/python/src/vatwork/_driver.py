"""The thread that runs a client's dispatcher over a stream to any reachable node."""

import contextlib
import math
import os
import random
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from queue import Empty, SimpleQueue
from typing import cast

from vatwork._dispatcher import Dispatcher, Submission
from vatwork._stream import Stream
from vatwork._waiters import Waiters
from vatwork.config import ClientConfig
from vatwork.errors import ClientClosedError, UnauthenticatedError, UnreachableError, VatworkError
from vatwork.pending import PendingOperation, Result, Steps
from vatwork.v1.gateway_pb2 import Response, ServerFrame, Topology
from vatwork.v1.session_pb2 import AllocatedId

RECONNECT_DELAY_S = 0.1
MAINTENANCE_INTERVAL_S = 0.25
# How long every reachable node may refuse the token. A new token takes a moment to reach them.
REFUSAL_TIMEOUT_S = 2.0
CLOSING_TIMEOUT_S = 2.0

Event = Submission | tuple[Stream, ServerFrame | VatworkError] | None


def close_unused_stream(stream: Future[Stream]) -> None:
    if stream.exception() is None:
        stream.result().close()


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
        self._config = config
        self._process_id = os.getpid()
        self._addresses = deque(random.sample(config.endpoints, len(config.endpoints)))
        self._dispatcher = Dispatcher()
        self._events: SimpleQueue[Event] = SimpleQueue()
        self._is_closing = self._has_stopped = False
        self._state_waiters = Waiters()
        self._final_error: VatworkError | None = None
        """Set before the driver's thread reads `_events` for the last time."""
        self._stream = self._open_stream()
        self._next_stream: Future[Stream] | None = None
        """Opens on another thread after an ack timeout, while `_stream` serves other sessions."""
        threading.Thread(target=self._run, name="vatwork-driver", daemon=True).start()

    def get_topology(self) -> Topology:
        return self._stream.topology

    def check_process(self) -> None:
        """A forked process has neither the driver's thread nor a usable stream."""
        if os.getpid() != self._process_id:
            error = ClientClosedError(
                f"the client belongs to process_id={self._process_id}; create a Client after fork"
            )
            error.is_outcome_unknown = False
            raise error

    def submit_request(self, submission: Submission) -> None:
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
        deadline = time.monotonic() + CLOSING_TIMEOUT_S
        for task in self.closing_tasks.copy():
            with contextlib.suppress(VatworkError):
                PendingOperation(task(), max(0, deadline - time.monotonic())).wait_for_result()
        self._is_closing = True
        self._state_waiters.wake_ready()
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
            self._stream.close()
            if self._next_stream:
                self._next_stream.add_done_callback(close_unused_stream)
            # In submission order, so that a session's `close` fails after its earlier commands.
            self._dispatcher.fail_submissions(final_error)
            self._final_error = final_error
            for event in self._take_events(0):
                if isinstance(event, Submission):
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
            self._stream.send_requests(self._dispatcher.take_requests(now))
            deadline = min(maintenance_time, self._dispatcher.get_deadline(now))
            for event in self._take_events(max(0, deadline - now)):
                self._handle_event(event)
            if self._next_stream:
                if self._next_stream.done():
                    self._replace_stream()
            elif self._dispatcher.is_stalled(time.monotonic()):
                self._next_stream = Future()
                threading.Thread(
                    target=self._open_next_stream,
                    args=(self._next_stream,),
                    name="vatwork-connector",
                    daemon=True,
                ).start()

    def _open_next_stream(self, next_stream: Future[Stream]) -> None:
        try:
            next_stream.set_result(self._open_stream())
        except Exception as error:
            next_stream.set_exception(error)
        self._events.put(None)

    def _take_events(self, timeout_s: float) -> list[Event]:
        try:
            first_event = self._events.get(timeout=timeout_s)
        except Empty:
            return []
        return [first_event, *(self._events.get() for _ in range(self._events.qsize()))]

    def _handle_event(self, event: Event) -> None:
        if isinstance(event, Submission):
            self._dispatcher.add_submission(event)
        elif event is not None and event[0] is self._stream:
            match event[1]:
                case ServerFrame() as frame:
                    self._dispatcher.handle_frame(frame, time.monotonic())
                case UnreachableError() | UnauthenticatedError():
                    self._replace_stream()
                case error:
                    raise error

    def _replace_stream(self) -> None:
        self._stream.close()
        self._dispatcher.handle_stream_loss(time.monotonic())
        next_stream, self._next_stream = self._next_stream, None
        if next_stream:
            with contextlib.suppress(UnreachableError, UnauthenticatedError):
                self._stream = next_stream.result()
                return
        refusal_deadline = math.inf
        while not self._state_waiters.wait_until(lambda: self._is_closing, RECONNECT_DELAY_S):
            try:
                self._stream = self._open_stream()
                return
            except UnreachableError:
                refusal_deadline = math.inf
            except UnauthenticatedError:
                if time.monotonic() >= refusal_deadline:
                    raise
                refusal_deadline = min(refusal_deadline, time.monotonic() + REFUSAL_TIMEOUT_S)

    def _open_stream(self) -> Stream:
        """Tries each known address once, the most recently used one last."""
        failures, refusals = [], []
        for address in list(self._addresses):
            if self._is_closing:
                break
            self._addresses.rotate(-1)
            try:
                stream = Stream(self._config, address, self._events.put)
            except UnreachableError as error:
                failures.append(str(error))
                continue
            except UnauthenticatedError as error:
                refusals.append(error)
                continue
            self._addresses.extendleft(set(stream.topology.nodes.values()) - set(self._addresses))
            return stream
        raise refusals[0] if refusals else UnreachableError("; ".join(failures))
