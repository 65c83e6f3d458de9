"""Calls a component through a session in its host, wherever it moves.

The acknowledgement of a message to another shard names the target's host. A thread then imports the
root there. It replaces the reference once a barrier shows that every message through the old one
has been delivered, so messages keep their order.
"""

import contextlib
import threading
import time
from collections.abc import Mapping
from typing import Any, Self

from vatwork.client import Client
from vatwork.errors import UnknownSessionError, VatworkError
from vatwork.pending import Pending
from vatwork.reference import Reference
from vatwork.session import Session

MAX_HOLD_TIME_S = 0.5
"""The longest time for which a change of session delays new messages."""
PREPARATION_TIMEOUT_S = 10.0
RETRY_DELAY_S = 1.0


class SessionPool:
    """Opens a session in each shard that it needs. `sheds_load` is as in `Client.open_session`."""

    def __init__(self, client: Client, *, sheds_load: bool = False) -> None:
        self._client = client
        self._sheds_load = sheds_load
        self._sessions: dict[int, Session] = {}
        # They have ended, but closing the pool must still report their unsaved calls.
        self._ended_sessions: list[Session] = []
        self._sessions_lock = threading.RLock()
        self._is_closed = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: Any) -> None:
        self._is_closed = True
        with contextlib.ExitStack() as stack:
            with self._sessions_lock:
                sessions = [*self._sessions.values(), *self._ended_sessions]
            for session in sessions:
                stack.callback(session.__exit__, *exception)

    def follow_name(self, name: str) -> "FollowedRoot":
        """Returns the root object of the component that has `name` now."""
        return FollowedRoot(self, name, self._client.find_host(name))

    def close(self) -> None:
        """Closes every session, as `Session.close` does."""
        self.__exit__(None, None, None)

    def _import_name(self, shard: int, name: str) -> Reference:
        """Replaces the session of `shard` if it has ended."""
        session = self._get_session(shard)
        try:
            return session.import_name(name)
        except UnknownSessionError:
            if self._is_closed:
                raise
        with self._sessions_lock:
            if self._sessions.get(shard) is session:
                self._ended_sessions.append(self._sessions.pop(shard))
        return self._get_session(shard).import_name(name)

    def _get_session(self, shard: int) -> Session:
        if (session := self._sessions.get(shard)) is None:
            opened = self._client.open_session(shard=shard, sheds_load=self._sheds_load)
            with self._sessions_lock:
                session = self._sessions.setdefault(shard, opened)
            if session is not opened or self._is_closed:
                opened.close()
        return session


class FollowedRoot:
    """Its calls take one commit, also after the component has moved, and keep their order.

    A reference in a result belongs to the session of that call, so after a move it is no valid
    argument here.
    """

    def __init__(self, pool: SessionPool, name: str, host: int) -> None:
        self._pool = pool
        self._name = name
        self._root = pool._import_name(host, name)
        # Reentrant, because a signal handler may make a call.
        self._root_lock = threading.RLock()
        self._switch_lock = threading.Lock()

    @property
    def shard(self) -> int:
        """The shard of the session that new calls use."""
        return self._root.session._id.shard

    def call(self, method: str, /, **arguments: object) -> Any:
        return self._submit_message(method, arguments).wait_for_result()

    def start_call(self, method: str, /, **arguments: object) -> Pending:
        return self._submit_message(method, arguments)

    def send(self, method: str, /, **arguments: object) -> None:
        self._submit_message(method, arguments, is_one_way=True).wait_for_result()

    def _submit_message(
        self, method: str, arguments: Mapping[str, object], *, is_one_way: bool = False
    ) -> Pending:
        with self._root_lock:
            return self._root.session._submit_message(
                self._root,
                method,
                arguments,
                is_one_way=is_one_way,
                on_remote_host=self._handle_remote_host,
            )

    def _handle_remote_host(self, host: int) -> None:
        """Runs on the driver's thread, which must not wait."""
        if host != self.shard and self._switch_lock.acquire(blocking=False):
            threading.Thread(target=self._run_switch, args=(host,), daemon=True).start()

    def _run_switch(self, host: int) -> None:
        try:
            self._switch_session(host)
        except VatworkError:
            # The old session remains in use. Its messages report any lasting error.
            time.sleep(RETRY_DELAY_S)
        finally:
            self._switch_lock.release()

    def _switch_session(self, host: int) -> None:
        old_root, old_session = self._root, self._root.session
        # This barrier holds no message back. It does not return while the component is suspended.
        barrier = old_session._submit_barrier(old_root)
        new_root = self._pool._import_name(host, self._name)
        barrier.wait_for_result(PREPARATION_TIMEOUT_S)
        with self._root_lock:
            # If the name has another component by now, a termination rejects this one.
            old_session._submit_barrier(old_root).wait_for_result(MAX_HOLD_TIME_S)
            # A refusal must stop the later messages until the application has received it.
            if not self._pool._sheds_load and (
                refusal := old_session._save_status.refusals.find_error()
            ):
                raise VatworkError(f"a refusal is unread: {refusal}")
            self._root = new_root
