"""A durable reference table and an ordered stream of commands."""

import contextlib
import functools
import random
import time
import weakref
from collections.abc import Callable, Mapping
from typing import Self

from vatwork import _codec
from vatwork._chains import Chain
from vatwork._dispatcher import (
    SESSION_ENDING_ERRORS,
    LaneKey,
    SaveStatus,
    SpecialLane,
    Submission,
    UnreadRefusals,
    copy_error,
    format_component_id,
)
from vatwork._driver import Driver
from vatwork._names import find_other_shards
from vatwork._window import Permit, Windows
from vatwork.pending import Pending, Steps
from vatwork.reference import Reference
from vatwork.v1.gateway_pb2 import Request, SessionOpened
from vatwork.v1.session_pb2 import (
    AllocatedId,
    DiscardResults,
    KeyCheck,
    Release,
    SessionRequest,
    Submit,
)
from vatwork.v1.value_pb2 import Empty, LocalName

KEEP_ALIVES_PER_IDLE_TIMEOUT = 5
MAX_KEEP_ALIVE_INTERVAL_S = 120
MAX_DISCARD_COUNT = 1 << 14
# The bits of a name's counter below its order group. See docs/grpc.md.
ORDER_GROUP_SHIFT = 44


class Session:
    """Created by `Client.open_session`. It stays alive until it or its client is closed."""

    def __init__(
        self,
        driver: Driver,
        opened: SessionOpened,
        process: int,
        windows: Windows,
        has_key: bool,
        key_check: KeyCheck | None,
    ) -> None:
        # If a name chose the session's shard and has moved, other shards can store its keys.
        self._key_check = key_check
        self._has_key = has_key
        self._driver = driver
        self._windows = windows
        # Not the session itself, which a keep-alive would then keep from being freed.
        self._queue_key = object()
        self._trace_generator = random.Random()
        self._id = opened.session
        self._process = self._discard_process = process
        self._has_numbered_commands = False
        # Only the driver's thread numbers commands.
        self._first_sequence = self._next_sequence = opened.next_sequence
        # The last command of the session's lane, and of each order group since then.
        self._session_sequence = 0
        self._group_sequences: dict[int, int] = {}
        self._chains: dict[int, Chain] = {}
        # The commands whose result has arrived and is not known to be discarded.
        self._answered_sequences: set[int] = set()
        self._unanswered_sequences: dict[int, Submission] = {}
        self._key_deadline = opened.key_deadline
        self._keep_alive_interval_s = min(
            opened.idle_timeout_s / KEEP_ALIVES_PER_IDLE_TIMEOUT, MAX_KEEP_ALIVE_INTERVAL_S
        )
        self._keep_alive_time = time.monotonic() + self._keep_alive_interval_s
        self._last_maintenance: Submission | None = None
        self._save_status = SaveStatus()
        self._is_finished = self._has_weak_maintenance = False
        driver.maintenance_tasks.add(self._run_maintenance)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_details: object) -> None:
        """A session with a key is left open, because a later process needs its stored outcomes."""
        # The block's own exception is not replaced.
        self._save_status.is_reported |= exception_type is not None
        if self._has_key:
            self._driver.run_operation(self._leave_keyed_session())
        else:
            self.close()

    def import_name(self, name: str) -> Reference:
        """Returns the root object of the component called `name`."""
        _codec.check_identifier("name", name)

        def import_root() -> Steps[Reference]:
            submission = self._create_submission(SessionRequest(import_name=name))
            submission.lane = SpecialLane.IMPORTS
            response = yield from self._driver.perform_request(submission)
            if self._key_check is not None:
                shards = yield from find_other_shards(self._driver, name, self._id.shard)
                self._key_check.other_shards.extend(shards - set(self._key_check.other_shards))
            return Reference._from_name(self, response.imported)

        return self._driver.run_operation(import_root())

    def release_references(self, *references: Reference) -> None:
        """Lets the cluster free `references`. They and every equal reference become invalid."""
        _codec.check_limit("reference_count", len(references), _codec.MAX_SLOT_COUNT)
        release = Release(names=[reference._to_name(self) for reference in references])

        def release_names() -> Steps[None]:
            # The cluster keeps a name for as long as a stored result mentions it.
            for discard in self._create_discards():
                yield from self._driver.perform_request(discard)
            pending = self._submit_command(Submit(release=release), SpecialLane.AFTER_ACKS)
            yield pending._submission
            pending.wait_for_result()

        self._driver.run_operation(release_names())

    def close(self) -> None:
        """Waits until every submitted call is saved, then frees all but the idempotency keys.

        If the session ended before a call was saved, this raises that call's error, unless the
        application has already received one. It also raises if a call was refused, and its
        `Pending` has not raised that error.
        """

        def close_session() -> Steps[None]:
            self._is_finished = True
            yield from self._leave_session(SessionRequest(close=Empty(), process=self._process))
            self._check_save_status()

        self._driver.run_operation(close_session())

    def _check_save_status(self) -> None:
        status = self._save_status
        refusals, status.refusals = status.refusals, UnreadRefusals()
        error = status.error or refusals.find_error()
        if error and not status.is_reported:
            status.is_reported = True
            raise copy_error(error)

    def _leave_keyed_session(self) -> Steps[None]:
        """No later process would discard the results of this one's numbered commands."""
        self._add_weak_maintenance()
        # With `process`, this keeps the next takeover from freeing the calls in progress.
        process = self._process if self._has_numbered_commands else 0
        yield from self._leave_session(SessionRequest(keep_alive=Empty(), process=process))
        yield from self._discard_finished_results()
        self._check_save_status()

    def _add_weak_maintenance(self) -> None:
        """Keeps the session alive and its key deadline fresh while the application can use it."""
        if self._has_weak_maintenance:
            return
        tasks, get_session = self._driver.maintenance_tasks, weakref.ref(self)

        def run_maintenance(now: float) -> None:
            if (session := get_session()) and not session._is_finished:
                session._run_maintenance(now)
            else:
                tasks.discard(run_maintenance)

        tasks.add(run_maintenance)
        self._has_weak_maintenance = True

    def _discard_finished_results(self) -> Steps[None]:
        if not self._unanswered_sequences:
            yield from self._discard_own_results()
            return
        # Without a process ID, the fetches of saved commands are not fenced by the next open.
        for submission in self._unanswered_sequences.copy().values():
            if submission.request.session.HasField("fetch"):
                submission.request.session.process = 0
        # A discard would take the results from the calls that are still in progress.
        self._driver.maintenance_tasks.add(self._run_final_maintenance)
        self._driver.closing_tasks.add(self._discard_own_results)
        self._driver.takeover_listeners.add(self._record_takeover)
        for discard in self._create_discards():
            yield from self._perform_cleanup(discard)

    def _run_final_maintenance(self, now: float) -> None:
        if self._unanswered_sequences or self._answered_sequences:
            self._run_maintenance(now)
        else:
            self._stop_maintenance()

    def _stop_maintenance(self) -> None:
        self._driver.maintenance_tasks -= {self._run_maintenance, self._run_final_maintenance}
        self._driver.closing_tasks.discard(self._discard_own_results)
        self._driver.takeover_listeners.discard(self._record_takeover)

    def _record_takeover(self, session_id: AllocatedId, process: int) -> None:
        """Sends the deferred discards as the new owner, `process`, so that they are not fenced."""
        if session_id == self._id:
            self._discard_process, self._last_maintenance = process, None

    def _discard_own_results(self) -> Steps[None]:
        if self._next_sequence > self._first_sequence:
            request = SessionRequest(process=self._discard_process, predecessor=0)
            request.discard_results.ranges.add(start=self._first_sequence, end=self._next_sequence)
            yield from self._leave_session(request)

    def _leave_session(self, request: SessionRequest) -> Steps[None]:
        """Removes the driver's references to this session, and sends `request` after every ack."""
        self._stop_maintenance()
        submission = self._create_submission(request)
        submission.lane = SpecialLane.AFTER_ACKS
        yield from self._perform_cleanup(submission)

    def _perform_cleanup(self, submission: Submission) -> Steps[None]:
        with contextlib.suppress(*SESSION_ENDING_ERRORS):
            yield from self._driver.perform_request(submission)

    def _identify_name(self, name: LocalName) -> str:
        def identify_owner() -> Steps[str]:
            submission = self._create_submission(SessionRequest(identify=name))
            response = yield from self._driver.perform_request(submission)
            return format_component_id(response.identified)

        return self._driver.run_operation(identify_owner())

    def _submit_message(
        self,
        target: Reference,
        method: str,
        arguments: Mapping[str, object],
        *,
        is_one_way: bool = False,
        idempotency_key: str | None = None,
        on_remote_host: Callable[[int], None] | None = None,
    ) -> Pending:
        self._driver.check_process()
        now, order_group = time.monotonic(), target._counter >> ORDER_GROUP_SHIFT
        _codec.check_identifier("method", method)
        window = self._windows.get_window(now, order_group, method)
        window.wait_for_capacity(now, self._driver.timeout_s)
        # Filling in nested messages copies the arguments once; constructing them, at every level.
        request = Request()
        command = request.session.submit
        invocation = command.send if is_one_way else command.call
        request.session.needs_receipt = is_one_way
        request.session.follows_moves = on_remote_host is not None
        invocation.target.CopyFrom(target._to_name(self))
        invocation.method = method
        body_bytes = _codec.encode_value(self, arguments, invocation.arguments)
        # A name without an order group, such as a promise, may reach any component.
        lane = order_group or SpecialLane.SESSION
        permit = window.issue_permit(time.monotonic(), body_bytes)
        chained_group = None if window.sheds_load else order_group
        return self._submit_request(
            request, lane, idempotency_key, permit, chained_group, on_remote_host
        )

    def _submit_barrier(self, target: Reference) -> Pending:
        """The result is ready once the earlier messages to `target`'s owner have been delivered."""
        request = Request(session=SessionRequest(is_barrier=True))
        invocation = request.session.submit.call
        invocation.target.CopyFrom(target._to_name(self))
        _codec.encode_value(self, {}, invocation.arguments)
        return self._submit_request(request, target._counter >> ORDER_GROUP_SHIFT, None, None, None)

    def _submit_keyed_call(
        self, target: Reference, idempotency_key: str, method: str, arguments: Mapping[str, object]
    ) -> Pending:
        _codec.check_key("idempotency_key", idempotency_key)
        return self._submit_message(target, method, arguments, idempotency_key=idempotency_key)

    def _create_submission(self, operation: SessionRequest) -> Submission:
        operation.session.CopyFrom(self._id)
        return Submission(Request(session=operation), self._id.shard, queue_key=self._queue_key)

    def _submit_command(self, command: Submit, lane: LaneKey = 0) -> Pending:
        request = Request(session=SessionRequest(submit=command))
        return self._submit_request(request, lane, None, None, None)

    def _order_command(
        self, submission: Submission, chained_group: int | None, read_chain: Chain | None
    ) -> None:
        """`read_chain` is the group's chain, if the application had read its refusal."""
        operation, lane = submission.request.session, submission.lane
        if chained_group is not None:
            if self._chains.get(chained_group) is read_chain:
                self._chains[chained_group] = Chain()
            submission.chain = chain = self._chains[chained_group]
            if not (chain.start or submission.is_keyed):
                chain.start = self._next_sequence
            operation.chain_start = chain.start
        if isinstance(lane, int):
            operation.predecessor = self._group_sequences.get(lane, self._session_sequence)
        elif lane is not SpecialLane.SESSION:
            operation.predecessor = 0
        if submission.is_keyed:
            return
        operation.submit.id.sequence = sequence = self._next_sequence
        self._next_sequence += 1
        self._unanswered_sequences[sequence] = submission
        if lane is SpecialLane.SESSION:
            self._session_sequence, self._group_sequences = sequence, {}
        elif isinstance(lane, int):
            self._group_sequences[lane] = sequence

    def _submit_request(
        self,
        request: Request,
        lane: LaneKey,
        idempotency_key: str | None,
        permit: Permit | None,
        chained_group: int | None,
        on_remote_host: Callable[[int], None] | None = None,
    ) -> Pending:
        operation = request.session
        operation.session.CopyFrom(self._id)
        command = operation.submit
        # Below 2^53, so that every JSON parser reads it exactly. 0 means untraced.
        command.trace = trace = self._trace_generator.getrandbits(53) or 1
        submission = Submission(
            request,
            self._id.shard,
            queue_key=self._queue_key,
            lane=lane,
            permit=permit,
            is_keyed=idempotency_key is not None,
            trace=trace,
            on_remote_host=on_remote_host,
        )
        # The failure of a barrier loses nothing of the application's.
        if not operation.is_barrier:
            submission.save_status, self._save_status.is_reported = self._save_status, False
        command_id = command.id
        if idempotency_key is None:
            self._has_numbered_commands = True
        # Processes that make only keyed calls can share the session.
        operation.process = self._process if self._has_numbered_commands else 0
        chain = None if chained_group is None else self._chains.get(chained_group)
        read_chain = chain if chain and chain.is_read else None
        submission.on_enqueue = lambda: self._order_command(submission, chained_group, read_chain)
        if idempotency_key is None:
            submission.on_answer = lambda: self._record_answer(command_id.sequence)
        else:
            command_id.key, operation.key_deadline = idempotency_key, self._key_deadline
            operation.submission_time_us = time.time_ns() // 1000
            if self._key_check is not None and self._key_check.other_shards:
                operation.key_check.CopyFrom(self._key_check)
            # The node forwards later requests while it checks a key, and a promise may reach any
            # component.
            submission.is_exclusive = operation.HasField("key_check") or lane is SpecialLane.SESSION
        self._driver.submit_request(submission)
        decode_response = functools.partial(_codec.decode_outcome, self)
        return Pending(submission, decode_response, self._driver.timeout_s)

    def _record_answer(self, sequence: int) -> None:
        self._answered_sequences.add(sequence)
        self._unanswered_sequences.pop(sequence, None)

    def _create_discards(self) -> list[Submission]:
        sequences = sorted(self._answered_sequences.copy())
        starts = range(0, len(sequences), MAX_DISCARD_COUNT)
        return [
            self._create_discard(sequences[start : start + MAX_DISCARD_COUNT]) for start in starts
        ]

    def _create_discard(self, sequences: list[int]) -> Submission:
        discard = DiscardResults()
        for sequence in sequences:
            if not discard.ranges or discard.ranges[-1].end != sequence:
                discard.ranges.add(start=sequence)
            discard.ranges[-1].end = sequence + 1
        submission = self._create_submission(
            SessionRequest(discard_results=discard, process=self._discard_process, predecessor=0)
        )
        submission.on_answer = lambda: self._answered_sequences.difference_update(sequences)
        return submission

    def _run_maintenance(self, now: float) -> None:
        """Discards results and keeps the session alive, with one round in flight at a time."""
        if (last_maintenance := self._last_maintenance) is not None:
            if last_maintenance.outcome is None:
                return
            if isinstance(last_maintenance.outcome, Exception):
                self._is_finished = True
                self._stop_maintenance()
                return
            new_deadline = last_maintenance.outcome.session_opened.key_deadline
            self._key_deadline = max(self._key_deadline, new_deadline)
        submissions = self._create_discards()
        if self._keep_alive_time <= now:
            submissions.append(self._create_submission(SessionRequest(keep_alive=Empty())))
            self._keep_alive_time = now + self._keep_alive_interval_s
        for submission in submissions:
            self._driver.submit_request(submission)
            self._last_maintenance = submission
