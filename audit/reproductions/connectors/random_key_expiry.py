# test: manual
"""Reuses a few idempotency keys with a short retention, while sessions are closed and nodes are killed, paused and cut off.

Each request has its own tag, so the component's log tells which requests ran. Usage: random_key_expiry [DURATION_S]
"""

import asyncio
import collections
import itertools
import random
import sys
import time
from dataclasses import dataclass

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors

DURATION_S = next((int(argument) for argument in sys.argv[1:] if argument.isdigit()), 60)
RETENTION_S = 3
KEY_COUNT = 150
TAGS = map(str, itertools.count())


@dataclass
class Request:
    session: str
    key: str
    tag: str
    start_s: float
    end_s: float = 0
    index: int | None = None
    error: str | None = None
    is_outcome_unknown: bool = False


def create_request(history: list[Request], session: str) -> Request:
    history.append(Request(session, f"key-{random.randrange(KEY_COUNT)}", next(TAGS), time.monotonic()))
    return history[-1]


async def run_http_caller(cluster, history: list[Request], name: str, end_s: float) -> None:
    root = None
    while time.monotonic() < end_s:
        await asyncio.sleep(0.01)
        options = {"node": random.choice(cluster.nodes), "timeout_s": 15}
        if root is None:
            status, body = await cluster.send_request("sessions", {"idle_timeout_s": RETENTION_S}, key=name, **options)
            if status == 200:
                session = f"sessions/{body['session']}"
                status, body = await cluster.send_request(f"{session}/import/ledger", **options)
                root = f"{session}/references/{body['result']['$ref']}" if status == 200 else None
        elif random.random() < 0.003:
            await cluster.send_request(session, method="DELETE", **options)
        else:
            request = create_request(history, name)
            path, arguments = f"{root}/call/record", {"tag": request.tag}
            headers = {"Vatwork-First-Attempt": str(time.time_ns() // 1_000_000)}
            status, body = await cluster.send_request(path, arguments, key=request.key, headers=headers, **options)
            request.end_s, request.index = time.monotonic(), body.get("result")
            if status != 200:
                request.error, request.is_outcome_unknown = body["error"]["kind"], body["error"]["outcome_unknown"]
            root = None if request.error == "unknown_session" else root


def run_python_caller(cluster, history: list[Request], name: str, end_s: float) -> None:
    with Client(cluster.create_client_config()) as client:
        ledger = None
        while time.monotonic() < end_s:
            time.sleep(0.01)
            request = None
            try:
                ledger = ledger or client.open_session(key=name, idle_timeout_s=RETENTION_S).import_name("ledger")
                if random.random() < 0.01:
                    ledger.session.close()
                request = create_request(history, name)
                request.index = ledger.call_with_key(request.key, "record", tag=request.tag)
            except errors.VatworkError as error:
                ledger = None if isinstance(error, errors.UnknownSessionError) else ledger
                if request:
                    request.error, request.is_outcome_unknown = type(error).__name__, error.is_outcome_unknown
            if request:
                request.end_s = time.monotonic()


async def inject_faults(cluster, end_s: float) -> None:
    while time.monotonic() < end_s and not IS_CONTROL:
        await asyncio.sleep(random.uniform(1, 4))
        node, fault = random.choice(cluster.nodes), random.choice(["kill", "pause", "cut", "cut one direction"])
        if fault == "kill":
            await cluster.stop_node(node)
        elif fault == "pause":
            cluster.pause_node(node)
        else:
            pairs = itertools.permutations(cluster.nodes, 2)
            cluster.block_directions([pair for pair in pairs if node in pair[fault != "cut" :]])
        await asyncio.sleep(random.uniform(0.5, 2.5 * RETENTION_S))
        cluster.block_directions([])
        cluster.start_node(node) if fault == "kill" else cluster.resume_node(node)


def check_history(history: list[Request], log: list[str]) -> list[str]:
    counts, requests = collections.Counter(log), {request.tag: request for request in history}
    violations = [f"ran {count} times: {requests[tag]}" for tag, count in counts.items() if count > 1]
    for request in history:
        if request.error is None and log[request.index : request.index + 1] != [request.tag]:
            violations.append(f"got another call's result: {request}")
        if request.error and not request.is_outcome_unknown and request.tag in counts:
            violations.append(f"ran, but its error means no effect: {request}")
    previous_requests: dict[tuple[str, str], Request] = {}
    for request in map(requests.get, log):
        previous = previous_requests.get((request.session, request.key))
        if previous and request.end_s < previous.start_s + RETENTION_S:
            violations.append(f"ran within the retention of {previous}: {request}")
        previous_requests[request.session, request.key] = request
    return violations


async def scenario():
    async with start_cluster(shard_count=2, has_proxy=True) as cluster:
        await cluster.deploy_probe("ledger", random.choice([1, 2]))
        history, end_s = [], time.monotonic() + DURATION_S
        await asyncio.gather(
            inject_faults(cluster, end_s),
            *(run_http_caller(cluster, history, f"http-{index % 2}", end_s) for index in range(30)),
            *(asyncio.to_thread(run_python_caller, cluster, history, f"desk-{index % 2}", end_s) for index in range(6)),
        )
        assert await cluster.wait_until_healthy(30)
        await asyncio.sleep(2 * RETENTION_S)
        print(collections.Counter(request.error for request in history))
        violations = cluster.list_crashes() + check_history(history, await cluster.read_log("ledger"))
        recount = await cluster.run_command("recount")
        print(recount.stdout)
        return violations[:10] + ([f"recount failed: {recount.stderr}"] if recount.exit_code else [])


run_scenario(scenario, DURATION_S + 120)
