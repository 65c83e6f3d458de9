"""Checks what remains after a restore or a forced recovery, which may undo commits. It does no I/O."""

import math
from collections.abc import Iterator

from audit.stream_checker import StreamChecker, check_identities, find_difference, group_events
from audit.trade_checker import TradeChecker

RECOVERY_POINT_S = 5
UNKNOWN_OUTCOME = {"status": "unknown", "response": None, "end_s": None, "repeatable_path": None}


class RestoreChecker:
    """`record` has the original cluster's `operations`, and the `logs` of the restored one before any new request."""

    def __init__(self, record: dict) -> None:
        self.restore_point_s = record["restore_point_s"]  # The time of the site's loss, or of `--at`.
        self.was_backup_current = record["was_backup_current"]
        restored_ids = {entry[1] for log in record["logs"].values() for entry in log if entry[0] == "operation"}
        operations = [operation for operation in record["operations"] if operation["method"] != "fail_delivery"]
        self.latest_restored = max((o for o in operations if o["id"] in restored_ids), key=lambda o: o["start_s"])
        lost = [o for o in operations if o["status"] in ("answered", "saved") and o["id"] not in restored_ids]
        self.earliest_lost = min(lost, key=lambda o: o["end_s"], default={"end_s": self.restore_point_s})
        self.lost_duration_s = self.restore_point_s - self.earliest_lost["end_s"]
        # The cut has everything that was acknowledged before this time.
        self.cut_s = self.latest_restored["start_s"]

    def find_violations(self) -> Iterator[str]:
        """A client can carry any response to a later request, so each is a cause of every later one."""
        if self.earliest_lost["end_s"] < self.cut_s <= self.restore_point_s:
            yield f"cut: {self.latest_restored} is restored without the earlier {self.earliest_lost}"
        if self.cut_s > self.restore_point_s:
            yield f"cut: {self.latest_restored} began after the requested time {self.restore_point_s}"
        if self.was_backup_current and self.lost_duration_s > RECOVERY_POINT_S:
            yield f"recovery point: the last {self.lost_duration_s:.1f} s are lost: {self.earliest_lost}"


def truncate_history(history: dict, cut_s: float) -> dict:
    """Returns a copy in which whatever had not ended by `cut_s` has an unknown outcome."""

    def truncate_requests(field: str, unknown_outcome: dict) -> list[dict]:
        return [
            item | ({} if (item["end_s"] or math.inf) < cut_s else unknown_outcome) for item in history.get(field, [])
        ]

    return {
        "operations": truncate_requests("operations", UNKNOWN_OUTCOME),
        "upgrades": truncate_requests("upgrades", {"exit_code": None, "output": ""}),
        "rollouts": truncate_requests("rollouts", {"exit_code": None, "end_s": None}),
        "repeats": [],
    }


def check_old_cursors(record: dict) -> Iterator[str]:
    """A consumer of the original cluster continues exactly, or gets an error before any further event.

    One that reads only what is backed up continues after a restore of the newest cut.
    """
    invalidated_names = set()
    for consumer, event_count in zip(record["old_consumers"], record["old_event_counts"], strict=True):
        if consumer["error"] == "cursor_invalidated" and not (consumer["only_backed_up"] and record["is_newest_cut"]):
            invalidated_names.add(consumer["name"])
            if new_count := len(consumer["events"]) - event_count:
                yield f"cursor: consumer={consumer['name']} got {new_count} events before its error"
    consumers = [consumer for consumer in record["old_consumers"] if consumer["name"] not in invalidated_names]
    # An event keeps its ID in the restored cluster.
    consumers += [consumer | {"name": f"new-{consumer['name']}"} for consumer in record["consumers"]]
    yield from StreamChecker(record | {"consumers": consumers}).find_violations()


def check_both_histories(record: dict) -> Iterator[str]:
    """No ID or name that the original cluster issued after the cut is issued again."""
    consumers = record["old_consumers"] + record["consumers"]
    return check_identities([event for consumer in consumers for event in consumer["events"]])


def has_unknown_outcome(response: dict | None) -> bool:
    return bool((response or {}).get("error", {}).get("outcome_unknown"))


class SurvivorChecker(TradeChecker):
    """After a forced recovery and a replacement of shards. `logs` has only the escrows that have survived."""

    def __init__(self, record: dict) -> None:
        # An escrow without a new generation has lost no commit.
        self.intact_escrows = {name for name, generation in record["generations"].items() if generation == 0}
        super().__init__(record | {"operations": [self.convert_operation(record, o) for o in record["operations"]]})
        self.record = record

    def convert_operation(self, record: dict, operation: dict) -> dict:
        is_kept = operation["component"] in self.intact_escrows or operation["start_s"] > record["recovery_s"]
        return (
            operation if is_kept and not has_unknown_outcome(operation.get("response")) else operation | UNKNOWN_OUTCOME
        )

    def find_violations(self) -> list[str]:
        checks = (self.check_deliveries, self.check_client_order, self.check_names, self.check_upgrades)
        trade_checks = (self.check_agreement, self.check_contract_proofs, self.check_held_promises)
        new_trades = [trade for trade in self.trades if trade.operation["start_s"] > self.record["recovery_s"]]
        return [
            *(violation for check in checks for violation in check()),
            *(violation for check in trade_checks for trade in new_trades for violation in check(trade)),
            *self.check_balances(),
            *self.check_kept_repeats(),
            *self.check_releases(),
            *self.check_consumers(),
            *check_identities([event for consumer in self.record["consumers"] for event in consumer["events"]]),
        ]

    def check_kept_repeats(self) -> Iterator[str]:
        """A repeated key of an intact escrow gets the first outcome, or is told that the outcome is unknown."""
        known_ids = {operation["id"] for operation in self.operations if operation["status"] == "answered"}
        self.repeats = [r for r in self.repeats if r["id"] in known_ids and not has_unknown_outcome(r["response"])]
        return self.check_repeats()

    def check_releases(self) -> Iterator[str]:
        """No side refunds what the other pays, and neither a loss nor a rewind gives a proof."""
        for operation in self.operations:
            if operation["method"] != "start_trade":
                continue
            identifier = operation["id"]
            paid, refunded = self.get_entries("paid", identifier), self.get_entries("refunded", identifier)
            if refunded and (paid or self.get_entries("credited", identifier)):
                yield f"settlement: {identifier} has both payments and {refunded}"
            for proof in self.get_entries("contract-proof", identifier):
                has_ended = self.list_entries(proof.component, identifier, "report")
                may_be_terminated = operation["arguments"]["terms"]["intervention"] == "terminate"
                if proof.detail == "valid" and not has_ended and not may_be_terminated:
                    yield f"termination: {proof} has no final message"
        for entries in self.entries["heartbeat-gap"].values():
            yield from (f"channel: {entry}" for entry in entries)

    def check_consumers(self) -> Iterator[str]:
        """A consumer has every event of the survivors unless it was told of a loss, and then has all later ones."""
        checker = StreamChecker(self.record, self)
        for consumer in self.record["consumers"]:
            name, events = consumer["name"], consumer["events"]
            if consumer["error"]:
                yield f"cursor: consumer={name} got {consumer['error']}"
            elif not consumer["accepts_loss"]:
                yield from (f"stream: consumer={name}: {problem}" for problem in checker.check_ledger(events))
            groups = group_events(events)
            for escrow, start_index in self.record["recovered_log_lengths"].items():
                expected = checker.list_ledger_appends(escrow)[start_index:]
                actual = list(map(checker.describe_event, groups[escrow]))
                if difference := find_difference(actual[len(actual) - len(expected) :], expected):
                    yield f"stream: consumer={name}: after the recovery, {escrow} has {difference}"
