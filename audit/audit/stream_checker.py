"""Compares what consumers have read with the escrows' logs and the contracts' reports. It does no I/O."""

from collections import defaultdict
from collections.abc import Iterator

from audit.trade_checker import TradeChecker

RESULT_KINDS = ("committed", "aborted", "abandoned")


def group_events(events: list[dict]) -> dict[str, list[dict]]:
    groups = defaultdict(list)
    for event in events:
        groups[event["body"]["source"]].append(event)
    return groups


def find_difference(actual: list, expected: list) -> str | None:
    if actual == expected:
        return None
    pairs = enumerate(zip(actual, expected, strict=False))
    index = next((index for index, pair in pairs if pair[0] != pair[1]), min(len(actual), len(expected)))
    return (
        f"{len(actual)} events for {len(expected)} appends;"
        f" index={index} has {actual[index : index + 1]}, expected {expected[index : index + 1]}"
    )


class StreamChecker:
    """`record` is that of `TradeChecker`, with `consumers` that have read to the end."""

    def __init__(self, record: dict, trade_checker: TradeChecker | None = None) -> None:
        self.trade_checker = trade_checker or TradeChecker(record)
        self.consumers, self.module_versions = record["consumers"], record["module_versions"]

    def find_violations(self) -> Iterator[str]:
        events_by_consumer: dict[tuple[str, str], list[dict]] = defaultdict(list)
        for consumer in self.consumers:
            events_by_consumer[consumer["name"], consumer["stream"]] += consumer["events"]
            if consumer["error"]:
                yield f"cursor: consumer={consumer['name']} got {consumer['error']}"
        for (name, stream), events in events_by_consumer.items():
            check_stream = self.check_ledger if stream == "ledger" else self.check_contracts
            yield from (f"stream: consumer={name}: {problem}" for problem in check_stream(events))
        events = [event for consumer in self.consumers for event in consumer["events"]]
        yield from check_identities(events)
        event_ids: dict[tuple[str, int], str] = {}
        for event in events:
            if (first_id := event_ids.setdefault((event["component"], event["body"]["index"]), event["id"])) != event[
                "id"
            ]:
                yield f"event id: another consumer has id={first_id} for {event}"

    def describe_event(self, event: dict) -> tuple:
        body = event["body"]
        return body["index"], *body["fields"], event["incarnation"], self.module_versions[event["module"]]

    def list_ledger_appends(self, escrow: str) -> list[tuple]:
        log = self.trade_checker.logs[escrow]
        return [(e.log_index, e.kind, e.id, e.detail, str(e.generation), e.incarnation, e.version) for e in log]

    def check_ledger(self, events: list[dict]) -> Iterator[str]:
        """Every committed append is read once and in order, with its incarnation and module, and nothing else is."""
        groups = group_events(events)
        for escrow in self.trade_checker.logs:
            actual = list(map(self.describe_event, groups[escrow]))
            if difference := find_difference(actual, self.list_ledger_appends(escrow)):
                yield f"{escrow} has {difference}"

    def check_contracts(self, events: list[dict]) -> Iterator[str]:
        """The same holds for components that have exited or were terminated."""
        groups = group_events(events)
        for trade in self.trade_checker.trades:
            actual = list(map(self.describe_event, groups.pop(trade.id, [])))
            if reports := self.trade_checker.get_entries("report", trade.id):
                texts = reports[0].detail.split(",")
            else:  # The stream is the only record of a contract that was terminated.
                texts = [row[1] for row in actual if not row[1].startswith(RESULT_KINDS)] or ["created 1 1"]
            expected = [(index, text, *map(int, text.split()[1:3])) for index, text in enumerate(texts)]
            if difference := find_difference(actual, expected):
                yield f"the contract of {trade.id} has {difference}"
        yield from (f"no trade has the events {events}" for events in groups.values())


def check_identities(events: list[dict]) -> Iterator[str]:
    """G2: an event's ID, a component's ID and a local name each designate one thing, in all histories of `events`."""
    identities = defaultdict(set)
    for event in events:
        source, fields = event["body"]["source"], event["body"]["fields"]
        identities["event", event["id"]].add((source, event["body"]["index"], *fields))
        identities["component", event["component"]].add((source,))
        if fields[0] == "name":
            identities[f"local name of {source}", fields[2]].add((fields[1],))
    for (kind, name), referents in identities.items():
        if len(referents) > 1:
            yield f"name: {kind} {name} designates {sorted(referents)}"
