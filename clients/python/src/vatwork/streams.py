"""The pages of a stream. See docs/streams.md."""

from dataclasses import dataclass
from typing import Any, Literal

import cbor2

from vatwork import errors
from vatwork._codec import check_identifier
from vatwork.v1 import stream_pb2

MAX_WAIT_S = 60
MAX_PAGE_EVENT_COUNT = 10_000
ERROR_TYPES: dict[str | None, type[errors.VatworkError]] = {
    "invalid_cursor": errors.InvalidCursorError,
    "cursor_invalidated": errors.CursorInvalidatedError,
    "cursor_expired": errors.CursorExpiredError,
    "end_unavailable": errors.UnreachableError,
}

StreamStart = Literal["oldest", "end"]


@dataclass(slots=True)
class StreamEvent:
    id: str
    """Unique and never reused, so it can be an idempotency key in another system."""
    component: str
    incarnation: int
    module: str
    trace: int
    unix_time_us: int
    schema_version: int
    encoded_body: bytes
    """One CBOR item."""

    @property
    def body(self) -> Any:
        """Decoded at each access, so that one undecodable event does not block its page."""
        try:
            return cbor2.loads(self.encoded_body)
        except cbor2.CBORError as error:
            raise errors.DecodeError(f"cannot decode event={self.id}: {error}") from error


@dataclass(slots=True)
class StreamPage:
    events: list[StreamEvent]
    """In order for each component."""
    cursor: str
    """Store it atomically with the effects of `events`."""
    has_more: bool
    """The next read can continue at once."""
    unavailable_partitions: list[int]
    """The shards that did not answer. Later pages have their events."""
    reset_partitions: list[int]
    """The shards in which the cursor has skipped expired events or was rewound."""
    withheld_unix_time_us: int | None = None
    """The time of the oldest event that `only_backed_up` withholds."""


def encode_request(
    name: str,
    cursor: str | None,
    start: StreamStart,
    wait_s: float,
    limit: int,
    only_backed_up: bool,
    skips_expired: bool,
    allows_rewind: bool,
    member: tuple[int, int] | None,
) -> stream_pb2.ReadStreamRequest:
    check_identifier("name", name)
    if start not in ("oldest", "end"):
        raise errors.EncodeError(f"start={start!r}, expected 'oldest' or 'end'")
    try:
        if not 0 <= wait_s <= MAX_WAIT_S:
            raise errors.EncodeError(f"wait_s={wait_s} is outside 0 to {MAX_WAIT_S}")
        request = stream_pb2.ReadStreamRequest(
            stream=name,
            cursor=cursor,
            starts_at_end=start == "end",
            wait_ms=round(wait_s * 1000),
            limit=limit,
            only_backed_up=only_backed_up,
            skips_expired=skips_expired,
            allows_rewind=allows_rewind,
        )
        if member is not None:
            request.member.index, request.member.count = member
    except (TypeError, ValueError) as error:
        raise errors.EncodeError(
            f"cannot encode the cursor, {wait_s=}, {limit=} or {member=}: {error}"
        ) from None
    return request


def decode_response(response: stream_pb2.ReadStreamResponse) -> StreamPage:
    if (kind := response.WhichOneof("body")) != "page":
        raise ERROR_TYPES.get(kind, errors.RefusedError)(getattr(response, str(kind), "unknown"))
    page = response.page
    events = [
        StreamEvent(
            event.id,
            event.component,
            event.incarnation,
            event.module,
            event.trace,
            event.unix_time_us,
            event.schema_version,
            event.body,
        )
        for event in page.events
    ]
    partitions = (list(page.unavailable_partitions), list(page.reset_partitions))
    withheld_time = page.withheld_unix_time_us if page.HasField("withheld_unix_time_us") else None
    return StreamPage(events, page.cursor, page.has_more, *partitions, withheld_time)
