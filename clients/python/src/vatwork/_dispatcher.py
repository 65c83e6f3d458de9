"""Decides what to send and resend. It does no I/O, and takes monotonic time as an argument.

Every attempt has its own request ID and responses to earlier attempts are ignored. That loses
nothing: the cluster answers a repeated request with the stored response.
"""

import itertools
import math
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass, field

from vatwork import errors
from vatwork._limiter import Permit
from vatwork.v1.gateway_pb2 import Refusal, Request, Response, ServerFrame
from vatwork.v1.session_pb2 import SessionRequest

WINDOW_SIZE = 256
RESET_DELAY_S = 0.05
MIN_ACK_TIMEOUT_S = 2.0
MAX_ACK_TIMEOUT_S = 32.0
# Fetching saved commands again detects a silent node, and recovers an outcome that a delayed
# earlier attempt has redirected.
FETCH_INTERVAL_S = 5.0
RESEND_REFUSAL_KINDS = ("overloaded_retry_after_ms", "out_of_sequence_expected")


@dataclass(eq=False, slots=True)
class Submission:
    request: Request
    shard: int
    queue_key: Hashable = None
    """Submissions with equal `shard` and `queue_key` are sent, and resent, in order."""
    is_barrier: bool = False
    """Sent only after every earlier submission of its queue is acknowledged."""
    on_answer: Callable[[], None] = lambda: None
    """Called at the last response, before any waiter can observe it."""
    permit: Permit | None = None
    trace: int = 0
    """Kept here, because a fetch replaces `request` once the command is saved."""
    attempt_count: int = 0
    is_acknowledged: bool = False
    outcome: Response | errors.VatworkError | None = None
    _futures: dict[bool, Future[None]] = field(default_factory=dict)
    """By `needs_outcome`. A future is costly, so it exists only while somebody waits."""

    def find_future(self, needs_outcome: bool) -> Future[None] | None:
        """Returns a future for the outcome or the acknowledgement, unless that has arrived."""
        if self._has_arrived(needs_outcome):
            return None
        future: Future[None] = Future()
        # Cancelling a task that awaits this future must not cancel it.
        future.set_running_or_notify_cancel()
        future = self._futures.setdefault(needs_outcome, future)
        # The driver sets the state before it takes the futures, so no wake-up is lost.
        return None if self._has_arrived(needs_outcome) else future

    def get_response(self) -> Response:
        """The outcome must have arrived."""
        if isinstance(self.outcome, errors.VatworkError):
            raise self.outcome
        assert self.outcome is not None
        return self.outcome

    def can_be_withdrawn(self) -> bool:
        """An earlier attempt could still arrive, and a numbered command would leave a gap."""
        is_keyed = self.request.session.submit.id.HasField("key")
        return is_keyed and self.permit is not None and self.attempt_count == 1

    def set_error(self, error: errors.VatworkError) -> None:
        self.outcome = error
        self.wake_waiters()

    def wake_waiters(self) -> None:
        for needs_outcome in self._futures.copy():
            if self._has_arrived(needs_outcome):
                self._futures.pop(needs_outcome).set_result(None)

    def _has_arrived(self, needs_outcome: bool) -> bool:
        return self.outcome is not None or (self.is_acknowledged and not needs_outcome)


@dataclass
class RequestQueue:
    """The unanswered submissions of one session. The dictionaries are keyed by request ID."""

    unsent: deque[Submission] = field(default_factory=deque)
    unacknowledged: dict[int, Submission] = field(default_factory=dict)
    accepted: dict[int, Submission] = field(default_factory=dict)
    resume_time: float = -math.inf
    fetch_time: float = math.inf
    ack_deadline: float = math.inf
    ack_timeout_s: float = MIN_ACK_TIMEOUT_S

    def can_send(self) -> bool:
        window_size = 1 if self.unsent and self.unsent[0].is_barrier else WINDOW_SIZE
        return bool(self.unsent) and len(self.unacknowledged) < window_size

    def restart_ack_timeout(self, now: float) -> None:
        self.ack_deadline = now + self.ack_timeout_s if self.unacknowledged else math.inf

    def get_deadline(self) -> float:
        send_time = self.resume_time if self.can_send() else math.inf
        return min(send_time, self.fetch_time, self.ack_deadline)


class Dispatcher:
    def __init__(self) -> None:
        self._queues: dict[tuple[int, Hashable], RequestQueue] = {}
        self._queues_by_request_id: dict[int, RequestQueue] = {}
        self._request_ids = itertools.count(1)

    def add_submission(self, submission: Submission) -> None:
        key = (submission.shard, submission.queue_key)
        self._queues.setdefault(key, RequestQueue()).unsent.append(submission)

    def get_deadline(self) -> float:
        return min(map(RequestQueue.get_deadline, self._queues.values()), default=math.inf)

    def is_stalled(self, now: float) -> bool:
        """Returns whether an acknowledgement is overdue, so that another node should be used."""
        return any(queue.ack_deadline <= now for queue in self._queues.values())

    def take_requests(self, now: float) -> Iterator[Request]:
        """The caller must copy each request, because the next attempt changes its ID."""
        for key, queue in list(self._queues.items()):
            if queue.fetch_time <= now:
                queue.unsent.extend(self._take_attempts(queue.accepted))
                queue.fetch_time = math.inf
            while queue.resume_time <= now and queue.can_send():
                yield self._start_attempt(queue, now)
            if not (queue.unsent or queue.unacknowledged or queue.accepted):
                del self._queues[key]

    def handle_frame(self, frame: ServerFrame, now: float) -> None:
        for response in frame.responses:
            self._handle_response(response, now)
        reset_shards = {update.shard for update in frame.route_updates if update.is_reset}
        for (shard, _), queue in self._queues.items():
            if shard in reset_shards:
                self._rewind_queue(queue, now + RESET_DELAY_S)
                queue.fetch_time = now

    def handle_stream_loss(self, now: float) -> None:
        for queue in self._queues.values():
            if queue.ack_deadline <= now:
                queue.ack_timeout_s = min(2 * queue.ack_timeout_s, MAX_ACK_TIMEOUT_S)
            self._rewind_queue(queue, now)
            queue.fetch_time = now

    def fail_submissions(self, error: errors.VatworkError) -> None:
        for queue in self._queues.values():
            sent = [*queue.accepted.values(), *queue.unacknowledged.values()]
            for submission in (*sent, *queue.unsent):
                submission.set_error(error)
        self._queues.clear()

    def _start_attempt(self, queue: RequestQueue, now: float) -> Request:
        submission = queue.unsent.popleft()
        submission.attempt_count += 1
        submission.request.request_id = request_id = next(self._request_ids)
        self._queues_by_request_id[request_id] = queue
        queue.unacknowledged[request_id] = submission
        if len(queue.unacknowledged) == 1:
            queue.restart_ack_timeout(now)
        return submission.request

    def _take_attempts(self, attempts: dict[int, Submission]) -> list[Submission]:
        for request_id in attempts:
            del self._queues_by_request_id[request_id]
        submissions = list(attempts.values())
        attempts.clear()
        return submissions

    def _rewind_queue(self, queue: RequestQueue, resume_time: float) -> None:
        if queue.unacknowledged:
            queue.unsent.extendleft(reversed(self._take_attempts(queue.unacknowledged)))
            queue.resume_time, queue.ack_deadline = resume_time, math.inf

    def _handle_response(self, response: Response, now: float) -> None:
        request_id = response.request_id
        queue = self._queues_by_request_id.get(request_id)
        if queue is None:
            return
        response_kind = response.WhichOneof("body")
        refusal_kind = response.refused.WhichOneof("kind") if response_kind == "refused" else None
        attempts = queue.unacknowledged if request_id in queue.unacknowledged else queue.accepted
        submission = attempts[request_id]
        permit = submission.permit
        if permit and refusal_kind in ("overloaded_retry_after_ms", "load_shed_retry_after_ms"):
            permit.limiter.report_overload(permit, now)
        if refusal_kind in RESEND_REFUSAL_KINDS and not submission.can_be_withdrawn():
            delay_s = response.refused.overloaded_retry_after_ms / 1000 or RESET_DELAY_S
            self._rewind_queue(queue, now + delay_s)
            return
        del attempts[request_id]
        if permit:
            if not submission.is_acknowledged:
                permit.limiter.report_ack(permit, now)
            permit.limiter.release_permit(permit, is_answered=response_kind != "accepted")
        queue.ack_timeout_s = MIN_ACK_TIMEOUT_S
        queue.restart_ack_timeout(now)
        if response_kind == "accepted":
            submission.request = create_fetch(submission.request)
            queue.accepted[request_id] = submission
            queue.fetch_time = min(queue.fetch_time, now + FETCH_INTERVAL_S)
        else:
            del self._queues_by_request_id[request_id]
            submission.on_answer()
        publish_response(submission, response)


def create_fetch(request: Request) -> Request:
    if not request.session.HasField("submit"):
        return request
    operation = request.session
    return Request(
        session=SessionRequest(
            session=operation.session, process=operation.process, fetch=operation.submit.id
        )
    )


def publish_response(submission: Submission, response: Response) -> None:
    if response.HasField("refused"):
        error = convert_refusal(response.refused)
        error.is_outcome_unknown = response.refused.outcome_unknown
        submission.set_error(error)
        return
    submission.is_acknowledged = True
    if not response.HasField("accepted"):
        submission.outcome = response
    submission.wake_waiters()


def convert_refusal(refusal: Refusal) -> errors.VatworkError:
    match refusal.WhichOneof("kind"):
        case "overloaded_retry_after_ms":
            return errors.OverloadedError(refusal.overloaded_retry_after_ms / 1000)
        case "load_shed_retry_after_ms":
            return errors.OverloadedError(refusal.load_shed_retry_after_ms / 1000)
        case "unknown_session":
            return errors.UnknownSessionError("the session has expired or is closed")
        case "session_fenced":
            return errors.SessionFencedError("another process has taken over the session")
        case "no_stored_result":
            return errors.NotFoundError("the command has no stored result")
        case "invalid":
            return errors.InvalidRequestError(refusal.invalid)
        case "not_found":
            return errors.NotFoundError(refusal.not_found)
        case "conflict":
            return errors.ConflictError(refusal.conflict)
        case "permission_denied":
            return errors.PermissionDeniedError(refusal.permission_denied)
        case _:
            return errors.RefusedError("this client does not know the refusal's kind")
