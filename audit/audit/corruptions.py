"""Corruptions of the records of the combined scenarios, each with the check that must report it."""

import gc
import json
import pickle
from collections.abc import Callable, Iterable
from typing import NamedTuple

from audit.context import Context
from audit.rewind_checker import RestoreChecker, SurvivorChecker, check_both_histories, check_old_cursors
from audit.stream_checker import StreamChecker
from audit.trade_checker import Trade, TradeChecker


class Corruption(NamedTuple):
    corrupt_record: Callable[[dict], object]
    find_violations: Callable[[dict], Iterable[str]]
    expected_kind: str


def require_detections(context: Context, record: dict, corruptions: list[Corruption]) -> None:
    data = pickle.dumps(json.loads(json.dumps(record)))  # JSON unshares the lists and entries.
    gc.disable()  # Its passes over the records would take most of the time.
    for corrupt_record, find_violations, expected_kind in corruptions:
        corrupted = pickle.loads(data)
        corrupt_record(corrupted)
        context.require_detection(corrupt_record.__name__, find_violations(corrupted), expected_kind)
    gc.enable()


def find_entry(record: dict, kind: str, detail_prefix: str = "", identifier: str | None = None) -> list:
    entries = (entry for log in record["logs"].values() for entry in log if identifier in (None, entry[1]))
    return next(entry for entry in entries if entry[0] == kind and entry[2].startswith(detail_prefix))


def find_trade(record: dict, predicate: Callable[[Trade], object]) -> Trade:
    return next(filter(predicate, TradeChecker(record).trades))


def find_rollout(record: dict, kind: str) -> dict:
    steps = (step for step in record["rollouts"] if step["kind"] == kind and step["reports"])
    return next(step for step in steps if step["reports"][0]["progress"]["upgraded_count"])


def list_events(record: dict, stream: str, field: str = "consumers") -> list[dict]:
    return next(consumer["events"] for consumer in record[field] if consumer["stream"] == stream)


def list_credited_trades(record: dict) -> list[str]:
    return [entry[1] for entry in max(record["logs"].values(), key=len) if entry[0] == "credited"]


def create_funds(record: dict) -> None:
    record["balances"][next(iter(record["balances"]))] += 1


def move_funds_without_entry(record: dict) -> None:
    first, second, *_ = record["balances"]
    record["balances"][first] += 1
    record["balances"][second] -= 1


def refund_one_side(record: dict) -> None:
    find_entry(record, "paid", identifier=list_credited_trades(record)[-1])[0] = "refunded"


def refund_on_upgrade(record: dict) -> None:
    trade = find_trade(record, lambda trade: {"upgrade", "committed"} <= trade.events.keys())
    find_entry(record, "paid", identifier=trade.id)[:3] = "refunded", trade.id, "proof"


def report_upgrade_as_termination(record: dict) -> None:
    for entry in (entry for log in record["logs"].values() for entry in log if entry[0] == "held"):
        entry[2] = "terminated"


def deliver_proof_before_report(record: dict) -> None:
    identifier = find_trade(record, lambda trade: "committed" in trade.events).id
    report, proof = (find_entry(record, kind, identifier=identifier) for kind in ("report", "contract-proof"))
    report[:3], proof[:3] = proof[:3], report[:3]


def forge_proof(record: dict) -> None:
    trade = find_trade(record, lambda trade: "committed" in trade.events and trade.terms["intervention"] == "none")
    for entry in (entry for log in record["logs"].values() for entry in log if entry[:2] == ["report", trade.id]):
        entry[0] = "deleted"


def reject_late_monitor(record: dict) -> None:
    find_entry(record, "late-proof")[2] = "rejected"


def expire_early(record: dict) -> None:
    find_trade(record, lambda trade: "expired" in trade.events).terms["deadline_ms"] += 10**6


def expire_confirmed_trade(record: dict) -> None:
    confirmations = {o["arguments"]["trade"]: o for o in record["operations"] if o["method"] == "confirm_trade"}
    trade = find_trade(
        record, lambda t: t.id in confirmations and "expired" in t.events and "confirmed" not in t.events
    )
    trade.terms["is_deadline_ordered"], confirmations[trade.id]["end_s"] = True, trade.operation["start_s"]


def skip_heartbeat(record: dict) -> None:
    find_entry(record, "credited")[0] = "heartbeat-gap"


def upgrade_escrow_twice(record: dict) -> None:
    find_entry(record, "upgrade", identifier=find_rollout(record, "rollback")["id"])[1] = find_rollout(
        record, "release"
    )["id"]


def release_defective_version(record: dict) -> None:
    find_rollout(record, "release").update(kind="defective", end_s=None)


def omit_escrow_from_rollback(record: dict) -> None:
    versions = find_rollout(record, "rollback")["versions_after"]
    versions["escrow-0"] = 3 - versions["escrow-0"]


def spawn_previous_version(record: dict) -> None:
    for step in record["rollouts"]:
        if step["kind"] == "contracts":
            step["version"] = 3 - step["version"]


def lose_event(record: dict) -> None:
    del list_events(record, "ledger")[100]


def repeat_event(record: dict) -> None:
    events = list_events(record, "ledger")
    events.append(events[-1])


def reorder_events(record: dict) -> None:
    list_events(record, "ledger").reverse()


def change_event_incarnation(record: dict) -> None:
    list_events(record, "ledger")[100]["incarnation"] += 1


def lose_final_event_of_contract(record: dict) -> None:
    events = list_events(record, "contracts")
    events.remove(next(event for event in events if event["body"]["fields"][0].startswith("committed")))


def invalidate_cursor(record: dict) -> None:
    record["consumers"][0]["error"] = "cursor_invalidated"


def reuse_component_id(record: dict) -> None:
    events = list_events(record, "contracts")
    events[-1]["component"] = events[0]["component"]


def lose_cause(record: dict) -> None:
    operation = next(operation for operation in record["operations"] if operation["client"] == "keyed-causes")
    find_entry(record, "operation", identifier=operation["id"])[0] = "deleted"


def lose_last_seconds(record: dict) -> None:
    record["operations"].append(record["operations"][0] | {"id": "lost", "method": "append_note", "status": "answered"})
    record["operations"][-1]["end_s"] = record["restore_point_s"] - 5.1


def restore_later_cut(record: dict) -> None:
    record["restore_point_s"] -= 60


def invalidate_backed_up_cursor(record: dict) -> None:
    next(consumer for consumer in record["old_consumers"] if consumer["only_backed_up"])["error"] = "cursor_invalidated"


def continue_after_undone_event(record: dict) -> None:
    consumer = record["old_consumers"][0]
    undone_event = json.loads(json.dumps(list_events(record, "ledger")[-1]))
    undone_event["body"]["fields"][1] = "undone"
    consumer.update(error=None, events=[*list_events(record, "ledger")[:-1], undone_event])


def renumber_backed_up_event(record: dict) -> None:
    next(consumer for consumer in record["old_consumers"] if consumer["only_backed_up"])["events"][0]["id"] = "another"


def reuse_undone_name(record: dict) -> None:
    old_event, new_event = (
        [event for event in list_events(record, "ledger", field) if event["body"]["fields"][0] == "name"][-1]
        for field in ("old_consumers", "consumers")
    )
    old_event["body"].update(
        source=new_event["body"]["source"], fields=["name", "undone", *new_event["body"]["fields"][2:]]
    )


def lose_last_event(record: dict) -> None:
    list_events(record, "ledger").pop()


def lose_acknowledged_operation(record: dict) -> None:
    operation = [operation for operation in record["operations"] if operation["method"] == "append_note"][-1]
    find_entry(record, "operation", identifier=operation["id"])[0] = "deleted"


def check_trades(record: dict) -> Iterable[str]:
    return TradeChecker(record).find_violations()


def check_streams(record: dict) -> Iterable[str]:
    return StreamChecker(record).find_violations()


def check_cut(record: dict) -> Iterable[str]:
    return RestoreChecker(record).find_violations()


def check_survivors(record: dict) -> Iterable[str]:
    return SurvivorChecker(record).find_violations()


TRADE_CORRUPTIONS = [
    Corruption(create_funds, check_trades, "funds"),
    Corruption(move_funds_without_entry, check_trades, "funds"),
    Corruption(refund_one_side, check_trades, "settlement"),
    Corruption(refund_on_upgrade, check_trades, "release"),
    Corruption(report_upgrade_as_termination, check_trades, "promise"),
    Corruption(deliver_proof_before_report, check_trades, "termination"),
    Corruption(forge_proof, check_trades, "termination"),
    Corruption(reject_late_monitor, check_trades, "exit record"),
    Corruption(expire_early, check_trades, "early timer"),
    Corruption(expire_confirmed_trade, check_trades, "deadline"),
    Corruption(skip_heartbeat, check_trades, "channel"),
    Corruption(upgrade_escrow_twice, check_trades, "rollout"),
    Corruption(release_defective_version, check_trades, "rollout"),
    Corruption(omit_escrow_from_rollback, check_trades, "rollout"),
    Corruption(spawn_previous_version, check_trades, "tag"),
    Corruption(lose_event, check_streams, "stream"),
    Corruption(repeat_event, check_streams, "stream"),
    Corruption(reorder_events, check_streams, "stream"),
    Corruption(change_event_incarnation, check_streams, "stream"),
    Corruption(lose_final_event_of_contract, check_streams, "stream"),
    Corruption(invalidate_cursor, check_streams, "cursor"),
    Corruption(reuse_component_id, check_streams, "name"),
]
CUT_CORRUPTIONS = [
    Corruption(lose_cause, check_cut, "cut"),
    Corruption(restore_later_cut, check_cut, "cut"),
    Corruption(lose_last_seconds, check_cut, "recovery point"),
]
RESTORE_CORRUPTIONS = [
    Corruption(invalidate_backed_up_cursor, check_old_cursors, "cursor"),
    Corruption(continue_after_undone_event, check_old_cursors, "stream"),
    Corruption(renumber_backed_up_event, check_old_cursors, "event id"),
    Corruption(reuse_undone_name, check_both_histories, "name"),
]
SURVIVOR_CORRUPTIONS = [
    Corruption(refund_one_side, check_survivors, "settlement"),
    Corruption(forge_proof, check_survivors, "termination"),
    Corruption(lose_last_event, check_survivors, "stream"),
    Corruption(lose_acknowledged_operation, check_survivors, "loss"),
]
