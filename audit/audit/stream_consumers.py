"""Consumers of the streams of trading.rs. Each stores a page's events with its cursor, and restarts at random."""

import asyncio
import contextlib
import dataclasses
import random
from collections.abc import AsyncIterator
from typing import Any

from vatwork import Client, errors

from audit.trading import TradeWorkload

CURSOR_ERRORS: dict[type, str] = {
    errors.InvalidCursorError: "invalid_cursor",
    errors.CursorInvalidatedError: "cursor_invalidated",
    errors.CursorExpiredError: "cursor_expired",
}
EVENT_FIELDS = ("id", "component", "incarnation", "module", "body")
RESTART_PROBABILITY = 0.05  # For each page.


class CursorError(Exception):
    """The argument is the `kind` of the HTTP API."""


@dataclasses.dataclass
class Consumer:
    name: str
    interface: str  # `http` or `python`.
    stream: str
    only_backed_up: bool = False
    member: tuple[int, int] | None = None
    # Continues after a cursor error, as an application does once it has reconciled.
    accepts_loss: bool = False
    cursor: str | None = None
    events: list[dict] = dataclasses.field(default_factory=list)
    # The first cursor error ends the consumer.
    error: str | None = None
    restart_count: int = 0


def create_consumers() -> list[Consumer]:
    return [
        Consumer("http", "http", "ledger"),
        Consumer("python", "python", "ledger"),
        Consumer("backed-up-http", "http", "ledger", only_backed_up=True),
        Consumer("backed-up-python", "python", "contracts", only_backed_up=True),
        # Consumers of one name divide a stream.
        Consumer("members", "http", "contracts", member=(0, 2)),
        Consumer("members", "python", "contracts", member=(1, 2)),
    ]


async def read_http_page(trading: TradeWorkload, consumer: Consumer, limit: int, wait_s: float) -> dict | None:
    body: dict = {"cursor": consumer.cursor, "limit": limit, "wait_ms": int(wait_s * 1000)}
    body.update(only_backed_up=consumer.only_backed_up)
    body.update(allows_rewind=consumer.accepts_loss, skips_expired=consumer.accepts_loss)
    if consumer.member:
        body["member"] = dict(zip(("index", "count"), consumer.member, strict=True))
    status, response = await trading.http.send_once(f"streams/{consumer.stream}/read", body, timeout_s=5)
    if status not in (0, 200, 429, 503):
        raise CursorError(response["error"]["kind"])
    return response if status == 200 else None


async def read_python_page(client: Client, consumer: Consumer, limit: int, wait_s: float) -> dict | None:
    try:
        page = await client.read_stream_async(
            consumer.stream,
            consumer.cursor,
            limit=limit,
            wait_s=wait_s,
            only_backed_up=consumer.only_backed_up,
            member=consumer.member,
            allows_rewind=consumer.accepts_loss,
            skips_expired=consumer.accepts_loss,
        )
    except errors.VatworkError as error:
        raise CursorError(CURSOR_ERRORS.get(type(error), repr(error))) from error
    events = [{field: getattr(event, field) for field in EVENT_FIELDS} for event in page.events]
    return dataclasses.asdict(dataclasses.replace(page, events=[])) | {"events": events}


@contextlib.asynccontextmanager
async def open_reader(trading: TradeWorkload, consumer: Consumer) -> AsyncIterator[Any]:
    """Yields a function from `(limit, wait_s)` to a page, or to None if the request must be repeated."""
    if consumer.interface == "http":
        yield lambda *arguments: read_http_page(trading, consumer, *arguments)
        return
    while True:
        with contextlib.suppress(errors.UnreachableError):
            client = await asyncio.to_thread(Client, trading.config_path)
            break
    try:
        yield lambda *arguments: read_python_page(client, consumer, *arguments)
    finally:
        await asyncio.to_thread(client.close)


async def run_consumer(trading: TradeWorkload, consumer: Consumer, *, stops_at_end: bool = False) -> None:
    generator = random.Random(f"{trading.seed}/{consumer.name}/{consumer.interface}/{consumer.restart_count}")
    while not consumer.error:
        async with open_reader(trading, consumer) as read_page:
            while True:
                limit, wait_s = generator.choice([1, 30, 1000, 10_000]), 0 if stops_at_end else generator.choice([0, 1])
                try:
                    page = await read_page(limit, wait_s)
                except CursorError as error:
                    consumer.error = str(error)
                    return
                if page and generator.random() < RESTART_PROBABILITY:
                    break  # The page is not stored.
                if page:
                    consumer.events += [{field: event[field] for field in EVENT_FIELDS} for event in page["events"]]
                    consumer.cursor = page["cursor"]
                    if stops_at_end and not (page["events"] or page["has_more"] or page["unavailable_partitions"]):
                        return
                await asyncio.sleep(0 if page and page["has_more"] else 0.05)
        consumer.restart_count += 1


async def read_to_end(trading: TradeWorkload, consumers: list[Consumer]) -> list[dict]:
    """Returns the consumers' records."""
    await asyncio.gather(*(run_consumer(trading, consumer, stops_at_end=True) for consumer in consumers))
    return [vars(consumer) | {"events": list(consumer.events)} for consumer in consumers]
