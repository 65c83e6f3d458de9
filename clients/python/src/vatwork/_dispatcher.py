"""Decides what to send and resend. It does no I/O, and takes monotonic time as an argument.

Every attempt has its own request ID and responses to earlier attempts are ignored. That loses
nothing: the cluster answers a repeated request with the stored response.

Each target of a session has a lane, and the lanes take turns, so a call never waits for another
target's. A lane sends in submission order, and resends from its oldest request.

A keyed message has no sequence number, so the next command of its lane names its trace ID. Where
one name cannot express the order, the later command waits for the acknowledgement instead.
"""

import itertools
import math
import threading
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, field
from enum import Enum, auto

from vatwork import errors
from vatwork._chains import Chain
from vatwork._waiters import Waiters
from vatwork._window import Permit
from vatwork.v1.gateway_pb2 import Refusal, Request, Response, ServerFrame
from vatwork.v1.session_pb2 import AllocatedId, SessionRequest

# For a session's requests in flight. A lane can take only as much as remains free.
MAX_IN_FLIGHT_COUNT = 512
RESET_DELAY_S = 0.05
MIN_ACK_TIMEOUT_S = 2.0
MAX_ACK_TIMEOUT_S = 32.0
# Fetching saved commands again detects a silent node, and recovers an outcome that a delayed
# earlier attempt has redirected.
FETCH_INTERVAL_S = 5.0
OVERLOAD_REFUSAL_KINDS = ("overloaded_retry_after_ms", "load_shed_retry_after_ms")
RESEND_REFUSAL_KINDS = ("overloaded_retry_after_ms", "out_of_sequence_expected")


class SpecialLane(Enum):
    SESSION = auto()
    """Follows every earlier command, and precedes every later one."""
    AFTER_ACKS = auto()
    """Sent only after every earlier submission but the imports is acknowledged."""
    UNORDERED = auto()
    FETCHES = auto()
    IMPORTS = auto()
    """These wait for the control group, so they must not fill the lane of keep-alives."""


LaneKey = SpecialLane | int
"""A number is an order group, or 0 for the commands that are not messages."""
UNORDERED_LANES = (SpecialLane.UNORDERED, SpecialLane.FETCHES, SpecialLane.IMPORTS)


SESSION_ENDING_ERRORS = (
    errors.UnknownSessionError,
    errors.SessionFencedError,
    errors.ClientClosedError,
    errors.UnauthenticatedError,
)
"""The session has ended, will expire or is another process's."""


def ignore_event() -> None:
    """Replaces a used callback, whose reference cycle would keep a dropped session alive."""


def copy_error(error: errors.VatworkError) -> errors.VatworkError:
    """Omits the traceback, whose frames would form a reference cycle with the error's holder."""
    duplicate = type(error).__new__(type(error))
    duplicate.args, duplicate.__cause__ = error.args, error.__cause__
    vars(duplicate).update(vars(error))
    return duplicate


class UnreadRefusals:
    """Counts a session's refused commands whose error the application has not received."""

    def __init__(self) -> None:
        self._refused_count = self._read_count = 0
        # Only for application threads. Reentrant, because a signal handler may read a result.
        self._read_lock = threading.RLock()
        self._error: errors.VatworkError | None = None

    def record_refusal(self, submission: "Submission", error: errors.VatworkError) -> None:
        """Keeps the first `error`, unless a later one has an unknown outcome."""
        if self.find_error() is None or error.is_outcome_unknown:
            self._error = error
        self._refused_count += 1
        submission.unread_refusals = self

    def record_read(self, submission: "Submission") -> None:
        with self._read_lock:
            refusals, submission.unread_refusals = submission.unread_refusals, None
            self._read_count += refusals is not None

    def find_error(self) -> errors.VatworkError | None:
        return self._error if self._read_count < self._refused_count else None


@dataclass(slots=True)
class SaveStatus:
    """Whether one of a session's commands has failed before it was acknowledged."""

    refusals: UnreadRefusals = field(default_factory=UnreadRefusals)
    error: errors.VatworkError | None = None
    """One of `SESSION_ENDING_ERRORS`."""
    is_reported: bool = False
    """Such an error has been raised to the application since it last submitted a command."""


@dataclass(eq=False, slots=True)
class Submission:
    request: Request
    shard: int
    queue_key: Hashable = None
    """Submissions with equal `shard`, `queue_key` and `lane` are sent, and resent, in order."""
    lane: LaneKey = SpecialLane.UNORDERED
    serial_number: int = 0
    on_enqueue: Callable[[], None] = ignore_event
    """Called in submission order on the driver's thread, which no signal handler interrupts."""
    on_answer: Callable[[], None] = ignore_event
    """Called at the last response, before any waiter can observe it."""
    on_remote_host: Callable[[int], None] | None = None
    """Called with the target's host if the acknowledgement names another shard."""
    permit: Permit | None = None
    chain: Chain | None = None
    is_keyed: bool = False
    is_exclusive: bool = False
    """It is the only request of its lane in flight. In `SESSION`, it is the only command."""
    save_status: SaveStatus | None = None
    """Of a command's session."""
    unread_refusals: UnreadRefusals | None = None
    """Counts this command until the application receives its refusal."""
    trace: int = 0
    """Kept here, because a fetch replaces `request` once the command is saved."""
    attempt_count: int = 0
    is_acknowledged: bool = False
    outcome: Response | errors.VatworkError | None = None
    waiters: Waiters = field(default_factory=Waiters)

    def has_outcome(self) -> bool:
        return self.outcome is not None

    def has_ack_or_outcome(self) -> bool:
        return self.is_acknowledged or self.outcome is not None

    def get_response(self) -> Response:
        """The outcome must have arrived."""
        if isinstance(self.outcome, errors.VatworkError):
            if self.save_status and isinstance(self.outcome, SESSION_ENDING_ERRORS):
                self.save_status.is_reported = True
            if refusals := self.unread_refusals:
                refusals.record_read(self)
            if self.chain and not self.is_acknowledged:
                self.chain.is_read = True
            raise copy_error(self.outcome)
        assert self.outcome is not None
        return self.outcome

    def can_be_withdrawn(self) -> bool:
        """An earlier attempt could still arrive, and a numbered command would leave a gap."""
        is_keyed = self.request.session.submit.id.HasField("key")
        sheds_load = self.permit is not None and self.permit.window.sheds_load
        return is_keyed and sheds_load and self.attempt_count == 1

    def can_outlast_refusal(self, refusal: Refusal) -> bool:
        """Whether an earlier attempt can be admitted although a later one got `refusal`.

        The shard does not keep a key's refusal, and permission also depends on the relaying node.
        """
        operation = self.request.session
        is_command = operation.HasField("submit") or operation.HasField("fetch")
        return self.attempt_count > 1 and (
            (refusal.HasField("invalid") and operation.submit.id.HasField("key"))
            or (refusal.HasField("permission_denied") and is_command)
        )

    def set_error(self, error: errors.VatworkError) -> None:
        if (chain := self.chain) and not self.is_acknowledged:
            chain.refused_serial_number = min(chain.refused_serial_number, self.serial_number)
        if self.save_status and not self.is_acknowledged:
            if isinstance(error, SESSION_ENDING_ERRORS):
                self.save_status.error = error
            else:
                self.save_status.refusals.record_refusal(self, error)
        self.outcome = error
        self.waiters.wake_ready()


@dataclass(slots=True)
class Lane:
    unsent: deque[Submission] = field(default_factory=deque)
    unacknowledged: dict[int, Submission] = field(default_factory=dict)
    """By request ID."""
    resume_time: float = -math.inf

    def has_earlier_unsent(self, submission: Submission) -> bool:
        return bool(self.unsent) and self.unsent[0].serial_number < submission.serial_number

    def has_earlier_attempt(self, submission: Submission) -> bool:
        oldest = next(iter(self.unacknowledged.values()), submission)
        return oldest.serial_number < submission.serial_number

    def excludes_submission(self, submission: Submission, is_exclusive: bool) -> bool:
        """Whether an attempt precedes `submission`, and either of the two is exclusive."""
        oldest = next(iter(self.unacknowledged.values()), submission)
        is_earlier = oldest.serial_number < submission.serial_number
        return is_earlier and (is_exclusive or oldest.is_exclusive)

    def has_earlier_keyed_attempt(self, submission: Submission) -> bool:
        return any(
            other.is_keyed and other.serial_number < submission.serial_number
            for other in self.unacknowledged.values()
        )


@dataclass
class RequestQueue:
    """The unanswered submissions of one session."""

    lanes: dict[LaneKey, Lane] = field(default_factory=dict)
    in_flight_count: int = 0
    accepted: dict[int, Submission] = field(default_factory=dict)
    """By request ID."""
    fetch_time: float = math.inf
    ack_deadline: float = math.inf
    ack_timeout_s: float = MIN_ACK_TIMEOUT_S
    has_route_reset: bool = False
    """The current node has reset the route since the last response, so its link is not slow."""
    announced_leader: int = 0
    """The leader that the latest reset has named, or 0."""
    last_withdrawal: Response | None = None
    """The refusal of the last keyed message that was withdrawn."""

    def add_submission(self, submission: Submission) -> None:
        if submission.lane not in self.lanes:
            self.lanes[submission.lane] = Lane()
        self.lanes[submission.lane].unsent.append(submission)

    def can_send(self, lane: Lane, now: float) -> bool:
        """Ignores `lane.resume_time`."""
        own_count = len(lane.unacknowledged)
        if not lane.unsent or self.in_flight_count + own_count >= MAX_IN_FLIGHT_COUNT:
            return False
        head = lane.unsent[0]
        if head.lane in UNORDERED_LANES:
            return True
        if head.lane is SpecialLane.AFTER_ACKS:
            return not any(
                other.has_earlier_unsent(head) or other.has_earlier_attempt(head)
                for key, other in self.lanes.items()
                if key is not SpecialLane.IMPORTS
            )
        if lane.excludes_submission(head, head.is_exclusive):
            return False
        is_session_ordered = head.lane is SpecialLane.SESSION
        for key in self.lanes if is_session_ordered else (SpecialLane.SESSION,):
            other = self.lanes.get(key)
            if not other or other is lane or key in UNORDERED_LANES:
                continue
            if (
                other.has_earlier_unsent(head)
                or other.excludes_submission(head, is_session_ordered and head.is_exclusive)
                or (is_session_ordered and other.has_earlier_keyed_attempt(head))
            ):
                return False
        return head.permit is None or head.permit.can_send(now, own_count)

    def restart_ack_timeout(self, now: float) -> None:
        self.ack_deadline = now + self.ack_timeout_s if self.in_flight_count else math.inf

    def get_deadline(self, now: float) -> float:
        send_times = (lane.resume_time for lane in self.lanes.values() if self.can_send(lane, now))
        # An expired `ack_deadline` stays set until the next stream is open.
        ack_deadline = self.ack_deadline if now < self.ack_deadline else math.inf
        return min(self.fetch_time, ack_deadline, *send_times)


class Dispatcher:
    def __init__(self) -> None:
        self._queues: dict[tuple[int, Hashable], RequestQueue] = {}
        self._queues_by_request_id: dict[int, tuple[RequestQueue, Submission]] = {}
        self._request_ids = itertools.count(1)
        self._serial_numbers = itertools.count(1)

    def add_submission(self, submission: Submission) -> None:
        submission.on_enqueue()
        submission.on_enqueue = ignore_event
        if submission.permit:
            submission.permit.enter_window()
        submission.serial_number = next(self._serial_numbers)
        key = (submission.shard, submission.queue_key)
        if key not in self._queues:
            self._queues[key] = RequestQueue()
        self._queues[key].add_submission(submission)

    def get_deadline(self, now: float) -> float:
        return min((queue.get_deadline(now) for queue in self._queues.values()), default=math.inf)

    def is_stalled(self, now: float) -> bool:
        """Returns whether an acknowledgement is overdue, so that another node should be used."""
        return any(queue.ack_deadline <= now for queue in self._queues.values())

    def is_waiting(self) -> bool:
        """Returns whether a request is sent and unanswered."""
        return bool(self._queues_by_request_id)

    def take_requests(self, now: float) -> Iterator[Request]:
        """The caller must copy each request, because the next attempt changes its ID."""
        for key, queue in list(self._queues.items()):
            if queue.fetch_time <= now:
                for submission in self._take_attempts(queue.accepted):
                    queue.add_submission(submission)
                queue.fetch_time = math.inf
            turns = deque(lane for lane in queue.lanes.values() if lane.resume_time <= now)
            while turns:
                if queue.can_send(lane := turns.popleft(), now):
                    turns.append(lane)
                    yield self._start_attempt(queue, lane, now)
            queue.lanes = {
                key: lane for key, lane in queue.lanes.items() if lane.unsent or lane.unacknowledged
            }
            if not (queue.lanes or queue.accepted):
                del self._queues[key]

    def handle_frame(self, frame: ServerFrame, now: float) -> None:
        for response in frame.responses:
            self._handle_response(response, now)
        leaders = {update.shard: update.leader for update in frame.route_updates if update.is_reset}
        for (shard, _), queue in self._queues.items():
            if shard in leaders:
                # A node that cannot reach the shard repeats its reset, which is no progress.
                ack_deadline = queue.ack_deadline
                is_new_leader = leaders[shard] not in (0, queue.announced_leader)
                queue.announced_leader = leaders[shard]
                self._rewind_queue(queue, now, now + RESET_DELAY_S)
                for lane in queue.lanes.values() if is_new_leader else ():
                    lane.resume_time = now
                queue.ack_deadline, queue.has_route_reset = ack_deadline, True

    def handle_misdirected_response(self, now: float) -> None:
        """A delayed attempt on a previous stream may have redirected a saved command's outcome."""
        for queue in self._queues.values():
            queue.fetch_time = min(queue.fetch_time, now + RESET_DELAY_S)

    def handle_stream_loss(self, now: float) -> None:
        for queue in self._queues.values():
            if queue.ack_deadline <= now and not queue.has_route_reset:
                queue.ack_timeout_s = min(2 * queue.ack_timeout_s, MAX_ACK_TIMEOUT_S)
            self._rewind_queue(queue, now, now)
            queue.ack_deadline, queue.has_route_reset = math.inf, False

    def fail_submissions(self, error: errors.VatworkError) -> None:
        for queue in self._queues.values():
            submissions = list(queue.accepted.values())
            for lane in queue.lanes.values():
                submissions += (*lane.unacknowledged.values(), *lane.unsent)
            for submission in sorted(submissions, key=lambda item: item.serial_number):
                submission.set_error(error)
                if submission.permit:
                    submission.permit.release(is_answered=True)
        self._queues.clear()

    def _start_attempt(self, queue: RequestQueue, lane: Lane, now: float) -> Request:
        submission = lane.unsent.popleft()
        submission.attempt_count += 1
        submission.request.request_id = request_id = next(self._request_ids)
        self._queues_by_request_id[request_id] = (queue, submission)
        if submission.lane is not SpecialLane.FETCHES:
            state_predecessors(submission, lane)
        lane.unacknowledged[request_id] = submission
        queue.in_flight_count += 1
        if queue.ack_deadline == math.inf:
            queue.restart_ack_timeout(now)
        if submission.permit:
            submission.permit.report_attempt(now)
        return submission.request

    def _take_attempts(self, attempts: dict[int, Submission]) -> list[Submission]:
        for request_id in attempts:
            del self._queues_by_request_id[request_id]
        submissions = list(attempts.values())
        attempts.clear()
        return submissions

    def _rewind_queue(self, queue: RequestQueue, now: float, resume_time: float) -> None:
        for lane in queue.lanes.values():
            self._rewind_lane(queue, lane, resume_time)
        queue.fetch_time = now

    def _rewind_lane(self, queue: RequestQueue, lane: Lane, resume_time: float) -> None:
        if lane.unacknowledged:
            queue.in_flight_count -= len(lane.unacknowledged)
            lane.unsent.extendleft(reversed(self._take_attempts(lane.unacknowledged)))
            lane.resume_time = resume_time
            if not queue.in_flight_count:
                queue.ack_deadline = math.inf

    def _handle_response(self, response: Response, now: float) -> None:
        request_id = response.request_id
        if request_id not in self._queues_by_request_id:
            return
        queue, submission = self._queues_by_request_id[request_id]
        response_kind = response.WhichOneof("body")
        refusal_kind = response.refused.WhichOneof("kind") if response_kind == "refused" else None
        lane = None if request_id in queue.accepted else queue.lanes[submission.lane]
        permit = submission.permit
        if permit and lane and refusal_kind in OVERLOAD_REFUSAL_KINDS:
            overload = convert_overload(response.refused)
            permit.report_overload(now, overload, len(lane.unacknowledged))
        is_withdrawn = refusal_kind in RESEND_REFUSAL_KINDS and submission.can_be_withdrawn()
        if is_withdrawn and refusal_kind in OVERLOAD_REFUSAL_KINDS:
            queue.last_withdrawal = response
        elif is_withdrawn and queue.last_withdrawal is not None:
            # It has followed a withdrawn message, and could not be withdrawn after a resend.
            response = queue.last_withdrawal
        elif refusal_kind in RESEND_REFUSAL_KINDS:
            delay_s = response.refused.overloaded_retry_after_ms / 1000 or RESET_DELAY_S
            # An accepted command is fetched again at the queue's `fetch_time`.
            if lane:
                self._rewind_lane(queue, lane, now + delay_s)
            return
        del (lane.unacknowledged if lane else queue.accepted)[request_id]
        queue.in_flight_count -= lane is not None
        if permit:
            if response_kind not in ("accepted", "refused"):
                permit.report_answer(now)
            permit.release(is_answered=response_kind != "accepted")
        queue.ack_timeout_s, queue.has_route_reset = MIN_ACK_TIMEOUT_S, False
        queue.restart_ack_timeout(now)
        if response_kind == "accepted":
            submission.request = create_fetch(submission.request, response.accepted.fingerprint)
            submission.lane = SpecialLane.FETCHES
            if response.host and submission.on_remote_host:
                submission.on_remote_host(response.host)
            queue.accepted[request_id] = submission
            queue.fetch_time = min(queue.fetch_time, now + FETCH_INTERVAL_S)
        else:
            del self._queues_by_request_id[request_id]
            submission.on_answer()
            submission.on_answer = ignore_event
        publish_response(submission, response)


def state_predecessors(submission: Submission, lane: Lane) -> None:
    """Sets the fields that differ between attempts. `submission` is about to be sent in `lane`."""
    previous = next(reversed(lane.unacknowledged.values()), None)
    if previous and previous.is_keyed:
        submission.request.session.predecessor_trace = previous.trace
    elif submission.attempt_count > 1 and isinstance(submission.lane, int):
        submission.request.session.ClearField("predecessor_trace")
    if submission.chain and submission.chain.refused_serial_number < submission.serial_number:
        submission.request.session.follows_refusal = True


def create_fetch(request: Request, fingerprint: int) -> Request:
    if not request.session.HasField("submit"):
        return request
    operation = request.session
    # Every process can fetch a saved key, so a takeover must not fence it.
    process = 0 if operation.submit.id.HasField("key") else operation.process
    return Request(
        session=SessionRequest(
            session=operation.session,
            process=process,
            fetch=operation.submit.id,
            fingerprint=fingerprint,
        )
    )


def publish_response(submission: Submission, response: Response) -> None:
    if response.HasField("refused"):
        error = convert_refusal(response.refused)
        may_still_run = submission.can_outlast_refusal(response.refused)
        may_have_run = response.refused.outcome_unknown or response.refused.is_key_ambiguous
        error.is_outcome_unknown = may_have_run or may_still_run
        submission.set_error(error)
        return
    submission.is_acknowledged = True
    if not response.HasField("accepted"):
        submission.outcome = response
    submission.waiters.wake_ready()


def convert_overload(refusal: Refusal) -> errors.Overload:
    overload = refusal.overload
    component = format_component_id(overload.component) if overload.HasField("component") else None
    return errors.Overload(overload.cause or "unknown", component)


def format_component_id(component: AllocatedId) -> str:
    return f"c{component.shard}.{component.epoch}.{component.counter}"


def convert_refusal(refusal: Refusal) -> errors.VatworkError:
    match refusal.WhichOneof("kind"):
        case "overloaded_retry_after_ms" | "load_shed_retry_after_ms":
            retry_after_ms = refusal.overloaded_retry_after_ms or refusal.load_shed_retry_after_ms
            return errors.OverloadedError(retry_after_ms / 1000, convert_overload(refusal))
        case "unknown_session":
            return errors.UnknownSessionError("the session has expired or is closed")
        case "session_fenced":
            return errors.SessionFencedError("another process has taken over the session")
        case "no_stored_result":
            return errors.NotFoundError("the command has no stored result")
        case "predecessor_refused":
            return errors.PredecessorRefusedError(
                "the message was not sent, because an earlier one to its target was refused"
            )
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
