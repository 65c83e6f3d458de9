"""The handle to one cluster."""

import math
import os
import random
import secrets
import uuid
from typing import Self

from vatwork._codec import SINGLE_USE_KEY_PREFIX, check_key
from vatwork._dispatcher import Submission
from vatwork._driver import Driver
from vatwork._names import CONTROL_SHARD, find_other_shards, parse_component_id, resolve_name
from vatwork._page_reads import PageRead
from vatwork._window import ClientBudget, Windows
from vatwork.config import ClientConfig
from vatwork.errors import EncodeError, UnreachableError
from vatwork.pending import Steps
from vatwork.session import Session
from vatwork.streams import (
    MAX_PAGE_EVENT_COUNT,
    StreamPage,
    StreamStart,
    decode_response,
    encode_request,
)
from vatwork.v1.gateway_pb2 import Request, SessionOpened
from vatwork.v1.session_pb2 import KeyCheck, OpenSession, SessionRequest, TakeOver

FIRST_KERNEL_SHARD = 1
PROTOCOL_VERSION = 4


def generate_process_id() -> int:
    """Independent of `random`, whose state an application can seed or copy by forking."""
    return secrets.randbits(64) or 1


class Client:
    """A connection to any one node, replaced when it fails. Safe to share between threads.

    `config` defaults to the file that VATWORK_CONFIG names. `timeout_s` limits each blocking
    method, but not the resending of its request.
    """

    def __init__(
        self, config: ClientConfig | str | os.PathLike[str] | None = None, *, timeout_s: float = 60
    ) -> None:
        if not isinstance(config, ClientConfig):
            config = ClientConfig.from_file(config)
        self._driver = Driver(config, timeout_s)
        self._budgets = {sheds_load: ClientBudget() for sheds_load in (False, True)}
        # A program that opens a session in one of these shards may have chosen it by that name.
        self._last_resolved_names: dict[int, str] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def open_session(
        self,
        *,
        shard: int | None = None,
        key: str | None = None,
        idle_timeout_s: float = 600,
        sheds_load: bool = False,
        takes_over: bool = True,
    ) -> Session:
        """Opens a session, or returns to the one that this client opened with `key` in `shard`.

        The default `shard` is a random one, or with a `key` the first. The session expires
        `idle_timeout_s` after the client stops keeping it alive. Under overload, excess messages
        wait in memory, and submitting blocks while that is full. With `sheds_load`, which is for
        independent calls, they raise `OverloadedError`, and later ones run without them.

        Returning to a session fences the process that had it, unless that has made only calls with
        idempotency keys. Without `takes_over`, this process is the one limited to such calls.
        """
        checked_key = None if shard is None else key
        if shard is None:
            shard = self._choose_shard() if key is None else FIRST_KERNEL_SHARD
        if key is not None:
            check_key("key", key)
        if not 0 <= idle_timeout_s < 2**32:
            raise EncodeError(f"idle_timeout_s={idle_timeout_s} is outside 0 to 2**32 - 1")
        steps = self._open_session(
            shard, key, checked_key, math.ceil(idle_timeout_s), sheds_load, takes_over
        )
        return self._driver.run_operation(steps)

    def resolve_name(self, name: str) -> str:
        """Returns the ID of a named component, such as `c2.1.17`."""
        return self._driver.run_operation(self._resolve_name(name))

    def find_shard(self, name: str) -> int:
        """Returns the shard in a named component's ID, which a move does not change."""

        def resolve_shard() -> Steps[int]:
            return parse_component_id((yield from self._resolve_name(name))).shard

        return self._driver.run_operation(resolve_shard())

    def find_host(self, name: str) -> int:
        """Returns the shard that runs a named component. A call from there takes one commit."""

        def request_host() -> Steps[int]:
            return (yield from self._request_generation(name))[2]

        return self._driver.run_operation(request_host())

    def get_generation(self, name: str) -> tuple[str, int]:
        """Returns a component's ID and generation. One changes whenever its state is rewound."""

        def request_generation() -> Steps[tuple[str, int]]:
            return (yield from self._request_generation(name))[:2]

        return self._driver.run_operation(request_generation())

    def read_stream(
        self,
        name: str,
        cursor: str | None = None,
        *,
        start: StreamStart = "oldest",
        wait_s: float = 0,
        limit: int = MAX_PAGE_EVENT_COUNT,
        only_backed_up: bool = False,
        skips_expired: bool = False,
        allows_rewind: bool = False,
        member: tuple[int, int] | None = None,
    ) -> StreamPage:
        """Returns up to `limit` events after `cursor`, and waits up to `wait_s` for the first.

        `start` applies without a cursor. `only_backed_up` withholds the events that the continuous
        backup lacks. `skips_expired` continues after `CursorExpiredError`, and `allows_rewind`
        after `CursorInvalidatedError`. `member` is `(index, count)`, to divide the stream.
        """
        options = (start, wait_s, limit, only_backed_up, skips_expired, allows_rewind, member)
        read = PageRead(encode_request(name, cursor, *options))
        timeout_s = wait_s + self._driver.timeout_s
        try:
            self._driver.submit_request(read)
            if not read.waiters.wait_until(read.has_outcome, timeout_s):
                raise UnreachableError(f"no node has answered the read within {timeout_s=}")
        finally:
            read.is_abandoned = True
        return decode_response(read.get_response())

    async def read_stream_async(
        self,
        name: str,
        cursor: str | None = None,
        *,
        start: StreamStart = "oldest",
        wait_s: float = 0,
        limit: int = MAX_PAGE_EVENT_COUNT,
        only_backed_up: bool = False,
        skips_expired: bool = False,
        allows_rewind: bool = False,
        member: tuple[int, int] | None = None,
    ) -> StreamPage:
        """Like `read_stream`, but without a timeout. Cancelling it loses no event."""
        options = (start, wait_s, limit, only_backed_up, skips_expired, allows_rewind, member)
        read = PageRead(encode_request(name, cursor, *options))
        try:
            self._driver.submit_request(read)
            await read
        finally:
            read.is_abandoned = True
        return decode_response(read.get_response())

    def close(self) -> None:
        """Fails every unanswered request. Sessions that are still open remain until they expire."""
        self._driver.close()

    def _open_session(
        self,
        shard: int,
        key: str | None,
        checked_key: str | None,
        idle_timeout_s: int,
        sheds_load: bool,
        takes_over: bool,
    ) -> Steps[Session]:
        process = generate_process_id()
        operation = OpenSession(
            shard=shard,
            key=SINGLE_USE_KEY_PREFIX + uuid.uuid4().hex if key is None else key,
            idle_timeout_s=idle_timeout_s,
            sheds_load=sheds_load,
            process=process,
            protocol_version=PROTOCOL_VERSION,
            has_automatic_cleanup=True,
        )
        opened = yield from self._request_session(Request(open_session=operation), shard)
        key_check = None
        if checked_key is not None:
            key_check = KeyCheck(session_key=checked_key)
            if name := self._last_resolved_names.get(shard):
                other_shards = yield from find_other_shards(self._driver, name, shard)
                key_check.other_shards.extend(other_shards)
        while takes_over and opened.owner != process:
            # Each attempt has a new ID, so that no ID becomes the owner twice.
            process = generate_process_id()
            take_over = TakeOver(previous_owner=opened.owner, skips_sequences=True)
            request = SessionRequest(session=opened.session, process=process, take_over=take_over)
            request.has_automatic_cleanup = True
            opened = yield from self._request_session(Request(session=request), shard)
        if takes_over:
            for listener in self._driver.takeover_listeners.copy():
                listener(opened.session, process)
        windows = Windows(self._budgets[sheds_load], sheds_load)
        return Session(self._driver, opened, process, windows, key is not None, key_check)

    def _resolve_name(self, name: str) -> Steps[str]:
        component = yield from resolve_name(self._driver, name)
        self._last_resolved_names[parse_component_id(component).shard] = name
        return component

    def _request_generation(self, name: str) -> Steps[tuple[str, int, int]]:
        """Returns the component's ID, generation and host."""
        component = yield from self._resolve_name(name)
        request = Request(get_generation=parse_component_id(component))
        home = request.get_generation.shard
        response = yield from self._driver.perform_request(Submission(request, home))
        return component, response.generation, response.host or home

    def _request_session(self, request: Request, shard: int) -> Steps[SessionOpened]:
        return (yield from self._driver.perform_request(Submission(request, shard))).session_opened

    def _choose_shard(self) -> int:
        shards = [
            shard
            for shard, route in self._driver.get_topology().shards.items()
            if shard != CONTROL_SHARD and not (route.is_dedicated or route.is_forming)
        ]
        return random.choice(shards or [FIRST_KERNEL_SHARD])
