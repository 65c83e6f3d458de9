"""The order of timers and of sequential HTTP requests, behind backlogs and across faults."""

import asyncio
import itertools
import time

from audit import faults
from audit.context import Context, register_scenario
from audit.http_client import HttpClient

FAULT_KINDS = ("kill", "pause", "kill-all", "terminate")


async def race_deadline(context: Context, component: str, delay_ms: int) -> None:
    """Sets a timer in `component`, suspends it, and saves messages for it until the timer is due."""
    workload = context.workload
    arguments = {"peer": component, "decider": component, "is_durable": True, "delay_ms": delay_ms}
    request = await workload.call_keyed("timer", component, "request_deferred", arguments)
    due_s = request["start_s"] + delay_ms / 1000
    await context.cluster.query_json("suspend", component)

    async def send_messages() -> None:
        while time.monotonic() < due_s + 0.2:
            message = await workload.call_keyed("payer", component, "append_operation", {}, is_one_way=True)
            context.evidence["messages_queued_before_deadline"] += message["end_s"] < due_s

    await asyncio.gather(*(send_messages() for _ in range(4)))


@register_scenario("clients")
async def run_deadlines(context: Context) -> None:
    """A timer becomes due behind a queue, which then meets an upgrade and a fault of its leader."""
    await context.set_up(3, shard_count=3)
    workload = context.workload
    for (component, shard), kind in zip(workload.shards.items(), FAULT_KINDS, strict=False):
        await race_deadline(context, component, 1500)
        await asyncio.gather(
            faults.fail_leader(context, shard, kind), workload.upgrade_recorder(component, "commit", 2, component)
        )
        await context.cluster.query_json("resume", component)
        await context.require_recovery("a fault behind a due timer")
    await context.finish_and_check()


@register_scenario("safety")
async def run_deadlines_under_load(context: Context) -> None:
    """Timers become due behind bursts and suspensions, while leaders fail and recorders are upgraded."""
    await context.set_up(3, faults.SMALL_STORE_FLAGS, shard_count=3)
    workload, generator = context.workload, context.generator
    workload.method_weights.update(request_deferred=8, relay_burst=0.1)
    workload.start_clients()

    async def fail_later(shard: int, kind: str) -> None:
        await asyncio.sleep(generator.uniform(0, 3))
        await faults.fail_leader(context, shard, kind)

    for kind in FAULT_KINDS * 3:
        component, shard = generator.choice(list(workload.shards.items()))
        await asyncio.gather(race_deadline(context, component, 2500), fail_later(shard, kind))
        await context.cluster.query_json("resume", component)
        await asyncio.sleep(generator.uniform(0, 0.05))
        await faults.fail_leader(context, shard, "kill")  # While the queue drains.
        await context.require_recovery("a fault behind a due timer")
    await context.finish_and_check()


@register_scenario("clients")
async def run_http_order_failover(context: Context) -> None:
    """One client's sequential sends to a suspended component vary their node, token, key and session, across faults."""
    await context.set_up(3, shard_count=3)
    cluster, workload, generator = context.cluster, context.workload, context.generator
    first_token = min(await cluster.query_json("token", "list"), key=lambda token: token["id"])
    token = await cluster.query_json("token", "create", "operator", "--operator", "--replaces", first_token["id"])
    second_http = HttpClient(cluster, token["token"])
    routes = [(http, "components/recorder-1") for http in (workload.http, second_http)]
    for neighbor in workload.shards:  # One session in each shard.
        response = await workload.http.send_expecting_success("sessions", {"component": neighbor})
        session = f"sessions/{response['session']}"
        response = await workload.http.send_expecting_success(f"{session}/import/recorder-1")
        routes.append((workload.http, f"{session}/references/{response['result']['$ref']}"))

    async def send_message() -> None:
        http, prefix = generator.choice(routes)
        operation = workload.begin_operation("sequential", "recorder-1", "append_operation", {})
        path, body = f"{prefix}/send/append_operation", operation["arguments"]
        if generator.random() < 0.5:
            status, response = await http.send_until_answered(path, body, operation["id"], 5)
        else:
            status, response = await http.send_once(path, body, timeout_s=5)
        if status == 200:
            workload.finish_operation(operation, "saved", response)

    try:
        await cluster.query_json("suspend", "recorder-1")
        for shard, kind in zip((1, 2, 1, 3), FAULT_KINDS, strict=True):
            fault = asyncio.create_task(faults.fail_leader(context, shard, kind))
            for sent_count in itertools.count():
                if fault.done() and sent_count >= 30:
                    break
                await send_message()
                await asyncio.sleep(0.005)
            await fault
            await context.require_recovery("a fault between sequential sends")
        await cluster.query_json("resume", "recorder-1")
    finally:
        await second_http.close()
    context.evidence["saved_messages"] = sum(operation["status"] == "saved" for operation in workload.operations)
    await context.finish_and_check()
