"""References to objects, promises and termination proofs."""

from __future__ import annotations

from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from vatwork.errors import EncodeError
from vatwork.v1.session_pb2 import CheckProof, Submit
from vatwork.v1.value_pb2 import LocalName, NameKind

if TYPE_CHECKING:
    from vatwork.pending import Pending
    from vatwork.session import Session


@dataclass(frozen=True, repr=False)
class Reference:
    """An entry of `session`'s reference table. Its references to one object are equal."""

    session: Session
    _kind: NameKind
    _epoch: int
    _counter: int

    def __repr__(self) -> str:
        kind = NameKind.Name(self._kind).removeprefix("NAME_KIND_").lower()
        return f"<Reference {kind}:{self._epoch}.{self._counter}>"

    def call(self, method: str, /, **arguments: object) -> Any:
        """Calls `method` exactly once, and returns its result or raises its rejection."""
        return self.session._submit_message(self, method, arguments).wait_for_result()

    def start_call(self, method: str, /, **arguments: object) -> Pending:
        """Blocks only while the buffer is full. Calls to one component keep this order."""
        return self.session._submit_message(self, method, arguments)

    def call_with_key(self, idempotency_key: str, method: str, /, **arguments: object) -> Any:
        """Like `call`, but returns the stored outcome if the session has used the key before."""
        pending = self.session._submit_keyed_call(self, idempotency_key, method, arguments)
        return pending.wait_for_result()

    def send(self, method: str, /, **arguments: object) -> None:
        """Sends a one-way message, and returns once the target's shard has saved it."""
        self.session._submit_message(self, method, arguments, is_one_way=True).wait_for_result()

    def watch(self) -> Pending:
        """The result is the outcome of this promise."""
        return self.session._submit_command(Submit(watch=self._to_name(self.session)))

    def monitor(self) -> Pending:
        """The result is a proof, once this object's owner terminates."""
        return self.session._submit_command(Submit(monitor=self._to_name(self.session)))

    def check_proof(self, proof: Reference) -> bool:
        """Returns whether `proof` shows that this object's owner has terminated."""
        check = CheckProof(proof=proof._to_name(self.session), object=self._to_name(self.session))
        return self.session._submit_command(Submit(check_proof=check)).wait_for_result() is True

    def identify(self) -> str:
        """Returns the ID of an upgrade marker's component or, to an operator, of any owner."""
        return self.session._identify_name(self._to_name(self.session))

    @classmethod
    def _from_name(cls, session: Session, name: LocalName) -> Reference:
        return cls(session, name.kind, name.epoch, name.counter)

    def _to_name(self, session: Session) -> LocalName:
        # In another session the same name would designate an unrelated object.
        if session is not self.session:
            raise EncodeError(f"{self!r} belongs to another session")
        return LocalName(kind=self._kind, epoch=self._epoch, counter=self._counter)
