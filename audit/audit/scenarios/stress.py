"""Defective components and clients on three nodes, beside recorders whose latency is measured.

`stressor` is in shard 1 and `stressor-peer` in shard 2. Shard 3 has only a recorder.
"""

import asyncio
import contextlib
import json
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import cast

from audit import faults
from audit.cluster import CLIENT_PORT
from audit.context import Context, register_scenario
from audit.http_client import HttpClient

STRESS_DURATION_S = 25
RECOVERY_DURATION_S = 30
# A stress phase ends early at these sizes of one node, to protect the machine.
MAX_DISK_MIB, MAX_RSS_MIB = 700, 4000


def summarize_latency(requests: Iterable[dict], start_s: float) -> str:
    now_s = time.monotonic()
    intervals = ((request["start_s"], request["end_s"] or now_s) for request in requests)
    latencies_ms = sorted(1000 * (end - start) for start, end in intervals if end > start_s)
    p50, p99 = (latencies_ms[int(len(latencies_ms) * quantile)] for quantile in (0.5, 0.99))
    return f"n={len(latencies_ms)} p50={p50:.0f} p99={p99:.0f} max={latencies_ms[-1]:.0f} ms"


async def count_terms(context: Context) -> int:
    terms: dict[int, int] = {}
    for node in (await context.cluster.get_status() or {"nodes": []})["nodes"]:
        for replica in (node["status"] or {"replicas": []})["replicas"]:
            terms[replica["shard"]] = max(terms.get(replica["shard"], 0), replica["term"])
    return sum(terms.values())


async def measure_phase(context: Context, name: str, duration_s: float, task: asyncio.Task | None = None) -> None:
    """Samples for `duration_s`, or until `task` ends."""
    cluster, http = context.cluster, context.workload.http
    term_count = await count_terms(context)
    start_s, cpu_s, refusal_count = time.monotonic(), cluster.measure_cpu_s(), http.refusal_count
    peak_rss_mib = peak_disk_mib = 0
    while time.monotonic() - start_s < duration_s and not (task and task.done()):
        await asyncio.sleep(0.5)
        rss_mib, disk_mib = cluster.measure_rss_mib(), await asyncio.to_thread(cluster.measure_disk_mib)
        peak_rss_mib, peak_disk_mib = max(peak_rss_mib, rss_mib), max(peak_disk_mib, disk_mib)
        if name == "stress" and (disk_mib > MAX_DISK_MIB or rss_mib > MAX_RSS_MIB):
            break
    elapsed_s = time.monotonic() - start_s
    operations = [o for o in context.workload.operations if o["client"].startswith("keyed")]
    same_shard = summarize_latency((o for o in operations if o["component"] == "recorder-1"), start_s)
    third_shard = summarize_latency((o for o in operations if o["component"] == "recorder-3"), start_s)
    context.record_measurement(
        name,
        f"{elapsed_s:.0f} s; shard 1: {same_shard}; shard 3: {third_shard};"
        f" between shards: {summarize_latency(context.workload.probes, start_s)};"
        f" refusals={http.refusal_count - refusal_count};"
        f" cores={(cluster.measure_cpu_s() - cpu_s) / elapsed_s:.2f};"
        f" rss_mib={cluster.measure_rss_mib()} (peak {peak_rss_mib});"
        f" disk_mib={cluster.measure_disk_mib()} (peak {peak_disk_mib});"
        f" elections={await count_terms(context) - term_count}",
    )


async def set_up_stress(context: Context) -> None:
    await context.set_up(3, shard_count=3)
    for name, shard in (("stressor", 1), ("stressor-peer", 2)):
        await context.cluster.query_json("deploy", name, context.module_directory / "stressor.wasm", "--shard", shard)
    context.workload.start_clients(has_upgrades=False, has_sessions=False)
    context.workload.start_probes()
    await asyncio.sleep(1)
    await measure_phase(context, "baseline", 5)


async def send_to_stressor(context: Context, method: str, arguments: dict) -> None:
    context.record_fault(f"stressor.{method}({arguments})")
    await context.cluster.query_json("call", "stressor", method, json.dumps(arguments), "--one-way")


async def terminate_stressors(context: Context) -> None:
    for name in ("stressor", "stressor-peer"):
        inspection = await context.cluster.run_command("inspect", name, "--limit", 1, "--json")
        if inspection.exit_code == 0:
            details = inspection.parse_json()
            counts = {key: value for key, value in details["summary"].items() if key.endswith("_count") and value}
            context.log_event(f"{name}: {counts} {details['storage']}")
        start_s = time.monotonic()
        result = await context.cluster.run_command("terminate", name)
        context.log_event(f"terminate {name}: {time.monotonic() - start_s:.1f} s {result.stderr}")
        if result.exit_code != 0:
            context.record_violation(f"administration: terminate {name}: {result.stderr}")


async def finish_stress(context: Context) -> None:
    await measure_phase(context, "recovery", RECOVERY_DURATION_S)
    await measure_phase(context, "final", 5)
    await context.finish_and_check(has_recount=False)


async def stress_with_component(context: Context, method: str, **arguments: object) -> None:
    await set_up_stress(context)
    await send_to_stressor(context, method, arguments)
    await measure_phase(context, "stress", STRESS_DURATION_S)
    await terminate_stressors(context)
    await finish_stress(context)


async def stress_with_clients(
    context: Context, generate_load: Callable[[HttpClient], Coroutine], duration_s: float = STRESS_DURATION_S
) -> None:
    await set_up_stress(context)
    http = HttpClient(context.cluster)
    context.record_fault(generate_load.__name__)
    task = asyncio.create_task(generate_load(http))
    await measure_phase(context, "stress", duration_s, task)
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task
    await http.close()
    await finish_stress(context)


SELF, PEER = {"$ref": "root:stressor"}, {"$ref": "root:stressor-peer"}


@register_scenario("stress")
async def run_self_message_loop(context: Context) -> None:
    """Each delivery sends its own component one message."""
    await stress_with_component(context, "amplify_message", peer=SELF, factor=1, payload_bytes=0)


@register_scenario("stress")
async def run_amplifier(context: Context) -> None:
    """Two components in different shards answer each message with 100."""
    await stress_with_component(context, "amplify_message", peer=PEER, factor=100, payload_bytes=0)


@register_scenario("stress")
async def run_large_amplifier(context: Context) -> None:
    """Two components answer each message of 100 KB with ten."""
    await stress_with_component(context, "amplify_message", peer=PEER, factor=10, payload_bytes=100_000)


@register_scenario("stress")
async def run_compute_loop(context: Context) -> None:
    """Each delivery uses most of its fuel, and then sends itself a message."""
    await stress_with_component(context, "compute_repeatedly", iteration_count=40_000_000)


@register_scenario("stress")
async def run_row_inserts(context: Context) -> None:
    """Each delivery inserts 50,000 small rows, and then sends itself a message."""
    await stress_with_component(context, "insert_repeatedly", row_count=50_000, row_bytes=16)


@register_scenario("stress")
async def run_large_overwrites(context: Context) -> None:
    """Each delivery overwrites 16 MB, which no quota limits, and then sends itself a message."""
    await stress_with_component(context, "overwrite_repeatedly", row_count=32, row_bytes=500_000)


@register_scenario("stress")
async def run_unbounded_recursion(context: Context) -> None:
    """Two components call each other recursively, so that one chain of promises grows."""
    await stress_with_component(context, "recurse_call", peer=PEER)


@register_scenario("stress")
async def run_timer_doubling(context: Context) -> None:
    """Each timer sets two timers without a delay."""
    await stress_with_component(context, "multiply_timers")


@register_scenario("stress")
async def run_fan_out(context: Context) -> None:
    """Ten deliveries each send 100,000 messages."""
    await set_up_stress(context)
    for _ in range(10):
        await send_to_stressor(context, "broadcast_messages", {"targets": [SELF, PEER], "message_count": 50_000})
    await measure_phase(context, "stress", STRESS_DURATION_S)
    async with asyncio.timeout(300):
        while (count := await context.workload.http.call_method("stressor-peer", "get_delivery_count")) < 500_000:
            context.log_event(f"stressor-peer has received {count} of 500000")
            await asyncio.sleep(10)
    await finish_stress(context)


async def wait_for_deliveries(context: Context, component: str, expected_count: int) -> None:
    while await context.workload.http.call_method(component, "get_delivery_count") < expected_count:
        await asyncio.sleep(0.5)


@register_scenario("stress")
async def run_shared_result(context: Context) -> None:
    """5,000 calls from another shard wait for one promise, which is fulfilled with 200 KB."""
    await fulfil_shared_promise(context, 200_000)


@register_scenario("stress")
async def run_shared_result_20kb(context: Context) -> None:
    """The same with 20 KB."""
    await fulfil_shared_promise(context, 20_000)


async def fulfil_shared_promise(context: Context, byte_count: int) -> None:
    await set_up_stress(context)
    await send_to_stressor(context, "request_shared_values", {"peer": PEER, "call_count": 5000})
    await asyncio.sleep(3)
    context.record_fault(f"the promise is fulfilled with byte_count={byte_count}")
    await context.workload.http.call_method("stressor-peer", "resolve_shared_promise", byte_count=byte_count)
    await measure_phase(context, "stress", 120, asyncio.create_task(wait_for_deliveries(context, "stressor", 5000)))
    await finish_stress(context)


@register_scenario("stress")
async def run_shared_rejection(context: Context) -> None:
    """1,000,000 calls from another shard wait for one promise, whose decider is then upgraded."""
    await reject_shared_promise(context, 1_000_000)


@register_scenario("stress")
async def run_shared_rejection_200k(context: Context) -> None:
    """The same with 200,000 calls."""
    await reject_shared_promise(context, 200_000)


async def reject_shared_promise(context: Context, call_count: int) -> None:
    await set_up_stress(context)
    cluster = context.cluster
    arguments = json.dumps({"peer": PEER, "call_count": 5000})
    for _ in range(call_count // 5000):
        await cluster.query_json("call", "stressor", "request_shared_values", arguments)
    await context.workload.http.call_method("stressor", "get_delivery_count")
    await asyncio.sleep(5)
    await measure_phase(context, "loaded", 3)
    context.record_fault("upgrade of stressor-peer")
    upgrade = asyncio.create_task(
        cluster.query_json("upgrade", "stressor-peer", context.module_directory / "stressor.wasm", "--restart")
    )
    await measure_phase(context, "stress", STRESS_DURATION_S)
    await upgrade
    context.record_measurement("tables", (await cluster.query_json("inspect", "stressor", "--limit", 1))["tables"])
    await finish_stress(context)


@register_scenario("stress")
async def run_repair_under_writes(context: Context) -> None:
    """A node restarts with an empty disk while a component keeps overwriting 16 MB of state."""
    await set_up_stress(context)
    await send_to_stressor(context, "overwrite_repeatedly", {"row_count": 32, "row_bytes": 500_000})
    await asyncio.sleep(3)
    await faults.wipe_node(context, 3, 1)
    repair = asyncio.create_task(context.cluster.wait_until_healthy(90))
    await measure_phase(context, "stress", 90, repair)
    context.record_measurement("is_repaired", repair.done() and repair.result())
    await terminate_stressors(context)
    await repair
    await finish_stress(context)


@register_scenario("stress")
async def run_large_results(context: Context) -> None:
    """One delivery makes 1,000 calls to another shard, each with a result of 500 KB."""
    await set_up_stress(context)
    await send_to_stressor(context, "request_bytes", {"peer": PEER, "call_count": 1000, "byte_count": 500_000})
    await measure_phase(context, "stress", 120, asyncio.create_task(wait_for_deliveries(context, "stressor", 1000)))
    await finish_stress(context)


@register_scenario("stress")
async def run_disk_reclamation(context: Context) -> None:
    """Results of 250 MB are produced and consumed. Disk use is then observed for five minutes."""
    await set_up_stress(context)
    await send_to_stressor(context, "request_bytes", {"peer": PEER, "call_count": 500, "byte_count": 500_000})
    await wait_for_deliveries(context, "stressor", 500)
    for minute in range(1, 6):
        await measure_phase(context, f"minute_{minute}", 60)
    await terminate_stressors(context)
    await context.finish_and_check()


@register_scenario("stress")
async def run_object_chain(context: Context) -> None:
    """A linked list of 1,000,000 objects is built, and then released at its head."""
    await set_up_stress(context)
    for _ in range(1000):
        await context.workload.http.call_method("stressor", "extend_object_chain", link_count=1000)
    await send_to_stressor(context, "drop_object_chain", {})
    await measure_phase(context, "stress", STRESS_DURATION_S)
    context.record_measurement("tables", (await context.cluster.query_json("inspect", "stressor"))["tables"])
    await finish_stress(context)


@register_scenario("stress")
async def run_recursive_spawn(context: Context) -> None:
    """Each component spawns two more. The operator then terminates the first."""
    await set_up_stress(context)
    module = (await context.cluster.run_command("upload", context.module_directory / "stressor.wasm")).stdout.strip()
    await send_to_stressor(context, "spawn_recursively", {"spawner": {"$ref": "spawner"}, "module": module})
    await measure_phase(context, "stress", STRESS_DURATION_S)
    await terminate_stressors(context)
    await finish_stress(context)


async def roll_out_correction(context: Context, timeout_s: float) -> None:
    modules, start_s = context.module_directory, time.monotonic()
    arguments = [modules / "stressor_v2.wasm", "--from", modules / "stressor.wasm", "--canary", 0, "--concurrency", 256]
    outcome = "unfinished"
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            result = await context.cluster.run_command("rollout", "start", *arguments)
            outcome = f"exit_code={result.exit_code} {result.stdout[-200:]} {result.stderr[-300:]}"
    context.record_measurement("rollout", f"{time.monotonic() - start_s:.1f} s: {outcome}")


@register_scenario("stress")
async def run_recursive_spawn_rollout(context: Context) -> None:
    """Each component spawns two more. After 10 s the operator rolls out a corrected module."""
    await set_up_stress(context)
    module = (await context.cluster.run_command("upload", context.module_directory / "stressor.wasm")).stdout.strip()
    await send_to_stressor(context, "spawn_recursively", {"spawner": {"$ref": "spawner"}, "module": module})
    await measure_phase(context, "stress", 10)
    await roll_out_correction(context, 120)
    await measure_phase(context, "recovery", 10)
    if stalled_components := context.list_stalled_components(10):
        context.record_violation(f"isolation: {stalled_components} still answer no call")


@register_scenario("stress")
async def run_defective_rollout(context: Context) -> None:
    """Each of 75 components in shard 1 answers its own message with two; a rollout then corrects them."""
    await set_up_stress(context)
    cluster, names = context.cluster, [f"escrow-{index}" for index in range(75)]
    for name in names:
        await cluster.query_json("deploy", name, context.module_directory / "stressor.wasm", "--shard", 1)
    context.record_fault("75 components start to multiply their messages")
    for name in names:
        arguments = json.dumps({"peer": {"$ref": f"root:{name}"}, "factor": 2, "payload_bytes": 0})
        await cluster.query_json("call", name, "amplify_message", arguments, "--one-way")
    await measure_phase(context, "stress", STRESS_DURATION_S)
    await roll_out_correction(context, 120)
    await finish_stress(context)


@register_scenario("stress")
async def run_infinite_loop_calls(context: Context) -> None:
    """Eight clients keep calling a method that loops until its fuel is exhausted."""

    async def call_infinite_loop(http: HttpClient) -> None:
        async def call_repeatedly() -> None:
            while True:
                await http.send_until_answered("components/stressor/call/loop_forever", timeout_s=60)

        await asyncio.gather(*(call_repeatedly() for _ in range(8)))

    await stress_with_clients(context, call_infinite_loop)


async def send_concurrently(context: Context, request_count: int, send_request: Callable[[int], Awaitable]) -> None:
    indexes, statuses, start_s = iter(range(request_count)), Counter[int](), time.monotonic()

    async def send_requests() -> None:
        for index in indexes:
            statuses[(await send_request(index))[0]] += 1

    await asyncio.gather(*(send_requests() for _ in range(24)))
    context.log_event(f"statuses={dict(statuses)} in {time.monotonic() - start_s:.1f} s")


@register_scenario("stress")
async def run_many_sessions(context: Context) -> None:
    """100,000 sessions are opened in one shard and abandoned; then its leader restarts."""

    async def open_sessions(http: HttpClient) -> None:
        body = {"component": "stressor", "idle_timeout_s": 60}
        await send_concurrently(context, 100_000, lambda _: http.send_until_answered("sessions", body, timeout_s=10))
        leader = (await context.cluster.get_shard_status(1))["leader"]
        context.record_fault(f"SIGKILL node={leader}")
        await context.cluster.stop_node(leader)
        context.cluster.start_node(leader)
        await asyncio.sleep(70)  # All sessions expire meanwhile.

    await stress_with_clients(context, open_sessions, 300)


@register_scenario("stress")
async def run_many_keys(context: Context) -> None:
    """100,000 idempotency keys are stored; after a leader's restart, repeats must not run again."""

    async def store_keys(http: HttpClient) -> None:
        def send_request(index: int) -> Awaitable:
            return http.send_until_answered("components/stressor/call/count_message", {}, f"key-{index}", 10)

        await send_concurrently(context, 100_000, send_request)
        leader = (await context.cluster.get_shard_status(1))["leader"]
        context.record_fault(f"SIGKILL node={leader}")
        await context.cluster.stop_node(leader)
        context.cluster.start_node(leader)
        await send_concurrently(context, 10_000, lambda index: send_request(index * 10))
        context.evidence["operations"] += 110_000
        if (count := await http.call_method("stressor", "get_delivery_count")) != 100_000:
            context.record_violation(f"idempotency: 100000 keys caused {count} deliveries")

    await stress_with_clients(context, store_keys, 300)


async def open_connections(context: Context, http: HttpClient, count: int, request_line: str, body: str = "") -> list:
    """Opens `count` connections to node 1, and sends one request on each without reading."""
    host = context.cluster.get_host(1)
    request = (
        f"{request_line} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {context.cluster.token}\r\n"
        f"Content-Length: {len(body)}\r\n\r\n{body}"
    )
    writers = []
    for _ in range(count):
        _, writer = await asyncio.open_connection(host, CLIENT_PORT, ssl=http.tls_context, limit=1024)
        cast(asyncio.Transport, writer.transport).pause_reading()
        writer.write(request.encode())
        writers.append(writer)
    return writers


async def hold_connections(context: Context, writers: list, duration_s: float) -> None:
    try:
        context.log_event(f"{len(writers)} connections are open; rss_mib={context.cluster.measure_rss_mib()}")
        await asyncio.sleep(duration_s)
        context.log_event(f"after {duration_s} s: rss_mib={context.cluster.measure_rss_mib()}")
    finally:
        for writer in writers:
            writer.transport.abort()


@register_scenario("stress")
async def run_idle_connections(context: Context) -> None:
    """10,000 authenticated connections to one node stay idle for 40 s."""

    async def open_idle_connections(http: HttpClient) -> None:
        await hold_connections(context, await open_connections(context, http, 10_000, "GET /healthz"), 40)

    await stress_with_clients(context, open_idle_connections, 200)


@register_scenario("stress")
async def run_slow_readers(context: Context) -> None:
    """1,000 HTTP clients each request a result of 1 MB and do not read it."""

    async def open_slow_readers(http: HttpClient) -> None:
        request_line, body = "POST /v1/components/stressor/call/get_bytes", json.dumps({"byte_count": 1_000_000})
        await hold_connections(context, await open_connections(context, http, 1000, request_line, body), 30)

    await stress_with_clients(context, open_slow_readers, 200)


@register_scenario("stress")
async def run_large_messages(context: Context) -> None:
    """Sixteen clients send calls of 1 MB. They saturate the harness, so only RSS and disk are valid."""

    async def send_large_calls(http: HttpClient) -> None:
        async def call_repeatedly() -> None:
            body = {"payload": context.generator.randbytes(500_000).hex()}
            while True:
                await http.send_until_answered("components/stressor/call/count_message", body, timeout_s=30)

        await asyncio.gather(*(call_repeatedly() for _ in range(16)))

    await stress_with_clients(context, send_large_calls)
