"""Shows that the checker can fail. A planted fault that it misses is a violation."""

import asyncio
import copy
import json
import signal
import time

from audit import faults
from audit.checker import DISCARDED_NAME, Checker
from audit.context import RECOVERY_TIMEOUT_S, Context, register_scenario
from audit.http_client import HttpClient

LOOP_LAG_S = 0.4  # For each iteration of the event loop.


def find_entry(record: dict, kind: str, detail_prefix: str = "", skip_count: int = 0) -> list:
    entries = (entry for log in record["logs"].values() for entry in log)
    return [entry for entry in entries if entry[0] == kind and entry[2].startswith(detail_prefix)][skip_count]


def find_operation(record: dict, **fields: str) -> dict:
    return next(operation for operation in record["operations"] if fields.items() <= operation.items())


def append_entry(record: dict, component: str, kind: str, identifier: str, detail: str) -> None:
    log = record["logs"][component]
    log.append([kind, identifier, detail, *log[-1][3:]])


def lose_saved_message(record: dict) -> None:
    operation = find_operation(record, status="saved", method="append_operation")
    next(e for e in record["logs"][operation["component"]] if e[1] == operation["id"])[0] = "deleted"


def duplicate_delivery(record: dict) -> None:
    operation = find_operation(record, status="answered", method="append_operation")
    append_entry(record, operation["component"], "operation", operation["id"], operation["method"])


def reorder_session_calls(record: dict) -> None:
    operations = record["operations"]
    index = operations.index(find_operation(record, client="session-0", method="append_operation"))
    operations.append(operations.pop(index))


def reorder_sequential_calls(record: dict) -> None:
    find_operation(record, client="keyed-a", method="append_operation")["start_s"] += 1000


def drop_numbered_message(record: dict) -> None:
    find_entry(record, "received")[0] = "deleted"


def reuse_name(record: dict) -> None:
    find_entry(record, "name", skip_count=5)[2] = find_entry(record, "name")[2]


def reuse_discarded_name(record: dict) -> None:
    operation = find_operation(record, status="answered", method="fail_delivery")
    name = DISCARDED_NAME.findall(json.dumps(operation["response"]))[0]
    append_entry(record, operation["component"], "name", "another-object", name)


def commit_failed_delivery(record: dict) -> None:
    operation = find_operation(record, method="fail_delivery")
    append_entry(record, operation["component"], "operation", operation["id"], operation["method"])


def run_old_version(record: dict) -> None:
    max(record["logs"].values(), key=lambda log: log[-1][3])[-1][3] -= 1


def reject_surviving_promise(record: dict) -> None:
    find_entry(record, "outcome", "fulfilled")[2] = "upgraded 1"


def report_wrong_incarnation(record: dict) -> None:
    find_entry(record, "outcome", "upgraded")[2] = "upgraded 999"


def drop_rejection(record: dict) -> None:
    find_entry(record, "outcome", "upgraded")[0] = "deleted"


def forge_termination(record: dict) -> None:
    append_entry(record, "recorder-1", "proof", "recorder-2", "valid")


def drop_final_message(record: dict) -> None:
    find_entry(record, "final")[0] = "deleted"


def change_repeated_response(record: dict) -> None:
    record["repeats"][0]["response"] = {"result": [10**9, 1]}


def lose_upgrade(record: dict) -> None:
    find_entry(record, "upgrade")[1] = "another-upgrade"


def reuse_session_name(record: dict) -> None:
    record["session_references"][1]["name"] = record["session_references"][0]["name"]


def report_upgrade_as_termination(record: dict) -> None:
    record["client_promises"][0]["response"] = {"error": {"kind": "terminated"}}


def run_timer_before_saved_message(record: dict) -> None:
    find_operation(record, method="request_deferred")["arguments"]["delay_ms"] = 10**6


EXPECTED_KINDS = {
    run_timer_before_saved_message: "deadline",
    reuse_session_name: "name",
    report_upgrade_as_termination: "promise",
    lose_saved_message: "loss",
    duplicate_delivery: "duplicate",
    reorder_session_calls: "order",
    reorder_sequential_calls: "order",
    drop_numbered_message: "channel",
    reuse_name: "name",
    reuse_discarded_name: "name",
    commit_failed_delivery: "rollback",
    run_old_version: "version",
    reject_surviving_promise: "promise",
    report_wrong_incarnation: "promise",
    drop_rejection: "promise",
    forge_termination: "termination",
    drop_final_message: "termination",
    change_repeated_response: "idempotency",
    lose_upgrade: "upgrade",
}


def require_detection(context: Context, description: str, record: dict, expected_kind: str) -> None:
    context.require_detection(description, Checker(record).find_violations(), expected_kind)


@register_scenario("planted")
async def run_planted_records(context: Context) -> None:
    """A run without faults must pass, and each corruption of its record must fail."""
    await context.set_up(3)
    context.workload.start_clients()
    await asyncio.sleep(12)
    record = await context.collect_record()
    context.check_record(record)
    await context.check_cluster(context.cluster)
    for corrupt_record, expected_kind in EXPECTED_KINDS.items():
        corrupted = copy.deepcopy(record)
        corrupt_record(corrupted)
        require_detection(context, corrupt_record.__name__, corrupted, expected_kind)


@register_scenario("planted")
async def run_planted_cluster(context: Context) -> None:
    """Real faults outside the guarantees: all disks are rolled back, and a client changes its key."""
    await context.set_up(3)
    cluster, workload = context.cluster, context.workload
    workload.start_clients(has_sessions=False)
    await asyncio.sleep(3)
    await asyncio.gather(*map(cluster.stop_node, cluster.nodes))
    for node in cluster.nodes:
        cluster.start_node(node)
    copies = await asyncio.gather(*(faults.copy_disk(context, node) for node in cluster.nodes))
    await asyncio.sleep(6)
    context.record_fault("all disks are rolled back")
    await asyncio.gather(*map(cluster.stop_node, cluster.nodes))
    for node, disk_copy in zip(cluster.nodes, copies, strict=True):
        cluster.restore_disk(node, disk_copy)
        cluster.start_node(node)
    await asyncio.sleep(5)
    workload.retries_with_new_key = True
    await asyncio.sleep(1)
    record = await context.collect_record()
    require_detection(context, "rollback of all disks", record, "loss")
    require_detection(context, "retry with a new key", record, "duplicate")


@register_scenario("planted")
async def run_planted_lag(context: Context) -> None:
    """The audit's HTTP client gets a response while its event loop lags, and leaves a node that does not respond."""

    async def block_event_loop() -> None:
        while True:
            time.sleep(LOOP_LAG_S)
            await asyncio.sleep(0)

    await context.set_up(3)
    cluster, path = context.cluster, "components/recorder-1/call/get_log_length"
    await context.workload.http.close()
    http = context.workload.http = HttpClient(cluster)  # It has no open connection.
    async with asyncio.timeout(RECOVERY_TIMEOUT_S):
        blocker = asyncio.create_task(block_event_loop())
        statuses = [(await http.send_until_answered(path, key="lagging"))[0]]
        blocker.cancel()
        # Unlike `pause_node`, this leaves the node among those that the client chooses.
        cluster.processes[cluster.nodes[-1]].send_signal(signal.SIGSTOP)
        statuses += [(await http.send_until_answered(path, key=f"paused-{index}"))[0] for index in range(10)]
    if set(statuses) != {200}:
        context.record_violation(f"client: expected status 200, got statuses={statuses}")
