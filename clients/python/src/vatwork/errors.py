"""Why a request has no result."""

from __future__ import annotations

from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from vatwork.pending import Pending
    from vatwork.reference import Reference


class VatworkError(Exception):
    """The base class of this package's exceptions.

    `is_outcome_unknown` tells whether the request may have taken effect. `upgrade` is the outermost
    `UpgradedError` among a rejection and its causes.
    """

    is_outcome_unknown: bool = False
    upgrade: UpgradedError | None = None


class ConfigError(VatworkError):
    """The client configuration is missing or invalid."""


class UnreachableError(VatworkError):
    """No endpoint answered a connection attempt or a read. Nothing has taken effect."""


class NoAnswerError(VatworkError):
    """An `Operator` sent a command and got no definite answer. It may have taken effect."""

    is_outcome_unknown = True


class UnauthenticatedError(VatworkError):
    """The token is unknown or revoked. The outcome of a call in flight is unknown."""

    is_outcome_unknown = True


class ClientClosedError(VatworkError):
    """The client was closed or has failed. The outcome of a call in flight is unknown."""

    is_outcome_unknown = True


class EncodeError(VatworkError):
    """The request cannot be encoded or exceeds a limit. Nothing was sent."""


class DecodeError(VatworkError):
    """The call was performed, but its result is not valid CBOR."""

    is_outcome_unknown = True


class ResultTimeoutError(VatworkError, TimeoutError):
    """The request is still being resent. Wait for `pending` instead of repeating the call."""

    is_outcome_unknown = True

    def __init__(self, timeout_s: float, pending: Pending) -> None:
        super().__init__(f"no answer within timeout_s={timeout_s}; the request may take effect")
        self.pending = pending


class RefusedError(VatworkError):
    """The cluster did not perform the latest attempt of the request."""


@dataclass(frozen=True)
class Overload:
    """The explanation of a refusal."""

    cause: str = "unknown"
    """What lacked capacity, such as `downstream_queue`. docs/overload.md lists the values."""
    component: str | None = None
    """The ID of the overloaded component, if there is one and the token is an operator's."""


class OverloadedError(RefusedError):
    """This submission was not saved and will never be delivered.

    An earlier one with the same idempotency key may have been, so a retry keeps its key.
    """

    def __init__(self, retry_after_s: float, overload: Overload | None = None) -> None:
        self.retry_after_s = retry_after_s
        self.overload = overload = overload or Overload()
        component_text = f" component={overload.component}" if overload.component else ""
        super().__init__(
            f"overloaded, so the message was not sent: cause={overload.cause}{component_text} "
            f"retry_after_s={retry_after_s}"
        )


class PredecessorRefusedError(RefusedError):
    """An earlier message to this target was refused, so this one was not saved either.

    Neither were the later ones that were submitted before this was raised.
    """


class InvalidRequestError(RefusedError):
    """The request is invalid, for example because it uses a released reference."""


class NotFoundError(RefusedError):
    """The component, shard or stored result does not exist."""


class ConflictError(RefusedError):
    """The idempotency key or sequence number was used for another command or session.

    With a key that may be the same call, so the outcome is unknown.
    """


class PermissionDeniedError(RefusedError):
    """The token does not grant the request."""


class InvalidCursorError(RefusedError):
    """The cursor is damaged, or belongs to another stream or member."""


class CursorInvalidatedError(RefusedError):
    """The cursor follows events that this cluster lacks, as after a restore."""


class CursorExpiredError(RefusedError):
    """Events after the cursor are no longer retained. `skips_expired` continues without them."""


class UnknownSessionError(VatworkError):
    """The session has expired or is closed. The outcome of a call in flight is unknown."""

    is_outcome_unknown = True


class SessionFencedError(VatworkError):
    """Another process has opened the session. The outcome of a call in flight is unknown."""

    is_outcome_unknown = True


class RejectionError(VatworkError):
    """The call was saved and its promise was rejected. The kernel decides the subclass.

    `causes` holds wrapped rejections, outermost first. They are only diagnostic, because a
    component can supply them.
    """

    causes: tuple[RejectionError, ...] = ()

    def __str__(self) -> str:
        return "; caused by: ".join([super().__str__(), *map(str, self.causes)])


class FailedError(RejectionError):
    """The component returned the application error `error`, or the kernel wrapped a cause."""

    def __init__(self, error: Any) -> None:
        super().__init__(f"failed with error={error!r}")
        self.error = error


class TrappedError(RejectionError):
    """The delivery trapped and was rolled back."""

    def __init__(self, message: str) -> None:
        super().__init__(f"trapped with message={message!r}")
        self.message = message


class UpgradedError(RejectionError):
    """An upgrade ended the decider's `incarnation`. The outcome of the call is unknown."""

    is_outcome_unknown = True

    def __init__(self, component: Reference, incarnation: int) -> None:
        super().__init__(f"an upgrade ended incarnation={incarnation}; the outcome is unknown")
        self.component = component
        self.incarnation = incarnation

    @property
    def upgrade(self) -> UpgradedError:  # type: ignore[override]
        """An attribute would be a reference cycle, which would keep a dropped session alive."""
        return self


class AbandonedError(RejectionError):
    """The target was a transient object of `incarnation`, which has ended."""

    def __init__(self, component: Reference, incarnation: int) -> None:
        super().__init__(f"the transient object ended with incarnation={incarnation}")
        self.component = component
        self.incarnation = incarnation


class RevokedError(RejectionError):
    """The target's owner has revoked it."""


class ResolverDroppedError(RejectionError):
    """Nobody can settle the promise any more. The outcome of the call is unknown."""

    is_outcome_unknown = True


class NoSuchMethodError(RejectionError):
    """The current version of the target lacks `method`."""

    def __init__(self, object_kind: str, method: str) -> None:
        super().__init__(f"object_kind={object_kind!r} has no method={method!r}")
        self.object_kind = object_kind
        self.method = method


class InvalidArgumentsError(RejectionError):
    """The arguments do not match the method's parameters."""

    def __init__(self, message: str) -> None:
        super().__init__(f"invalid arguments: {message!r}")
        self.message = message


class TerminatedError(RejectionError):
    """The target's owner has terminated. No other exception means that."""

    is_outcome_unknown = True

    def __init__(self, proof: Reference) -> None:
        super().__init__("the component has terminated")
        self.proof = proof
