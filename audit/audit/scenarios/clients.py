"""Directed tests of what the client interfaces promise."""

import asyncio
import contextlib
import json
import sys
import time
from asyncio.subprocess import PIPE

from vatwork import Client, errors

from audit import faults
from audit.cluster import CLIENT_PORT
from audit.context import Context, register_scenario
from audit.scenarios.safety import park_promises
from audit.workload import read_final_logs

# Submits three ordered calls after a line on standard input, and then waits to be killed.
APPLICATION_SOURCE = """
import sys, time
from vatwork import Client
root = Client(sys.argv[1]).open_session(key="payments", shard=1).import_name("recorder-1")
root.call("append_operation", id="old-0")
print("connected", flush=True)
input()
calls = [root.start_call("append_operation", id=f"old-{index}") for index in (1, 2, 3)]
time.sleep(0.2)
print("submitted", flush=True)
time.sleep(60)
"""


async def list_operation_ids(context: Context, component: str) -> list[str]:
    log = (await read_final_logs(context.workload.http, [component]))[component]
    return [entry[1] for entry in log if entry[0] == "operation"]


@register_scenario("clients")
async def run_application_crash(context: Context) -> None:
    """An application dies while its node is paused; its successor reopens the keyed session."""
    await context.set_up(3, shard_count=3)
    cluster = context.cluster
    leader = (await cluster.get_shard_status(1))["leader"]
    gateway = next(node for node in reversed(cluster.nodes) if node != leader)
    config_lines = cluster.config_path.read_text().splitlines()[1:]
    config_paths = {node: cluster.directory / f"client-{node}.toml" for node in (leader, gateway)}
    for node, path in config_paths.items():
        path.write_text("\n".join([f'endpoints = ["{cluster.get_host(node)}:{CLIENT_PORT}"]', *config_lines]))
    application = await asyncio.create_subprocess_exec(
        sys.executable, "-c", APPLICATION_SOURCE, config_paths[gateway], stdin=PIPE, stdout=PIPE
    )
    assert application.stdin and application.stdout
    try:
        await application.stdout.readline()
        await asyncio.sleep(2)
        context.record_fault(f"SIGSTOP node={gateway}, then SIGKILL of the application")
        cluster.pause_node(gateway)
        application.stdin.write(b"\n")
        await application.stdout.readline()
    finally:
        application.kill()
        await application.wait()
    with await asyncio.to_thread(Client, config_paths[leader]) as client:
        session = await asyncio.to_thread(client.open_session, key="payments", shard=1)
        root = await asyncio.to_thread(session.import_name, "recorder-1")
        await root.start_call("append_operation", id="new-1")
        cluster.resume_node(gateway)
        await asyncio.sleep(2)
        for identifier in ("new-2", "new-3", "new-4"):
            try:
                await root.start_call("append_operation", id=identifier)
            except errors.VatworkError as error:
                context.record_violation(f"session: the only live process got {error!r} for {identifier}")
    identifiers = await list_operation_ids(context, "recorder-1")
    context.record_measurement("delivered", identifiers)
    context.evidence["operations"] += 8
    old_identifiers = [identifier for identifier in identifiers if identifier.startswith("old")]
    if old_identifiers != [f"old-{index}" for index in range(len(old_identifiers))]:
        context.record_violation(f"order: the session sent old-0 to old-3, and {old_identifiers} were delivered")


@register_scenario("clients")
async def run_http_send_order(context: Context) -> None:
    """One HTTP client sends one-way messages in sequence to a component that has a queue."""
    await context.set_up(3, shard_count=3)
    cluster, http = context.cluster, context.workload.http
    # For each message: the node, and whether it has an idempotency key.
    routes = {
        "recorder-1": ("keyed, three nodes", [(node, True) for node in (1, 1, 1, 2, 2, 3)]),
        "recorder-2": ("unkeyed, three nodes", [(node, False) for node in (1, 1, 1, 2, 2, 3)]),
        "recorder-3": ("mixed, one node", [(1, is_keyed) for is_keyed in (True, True, True, False, False, False)]),
    }
    for component, (description, messages) in routes.items():
        await cluster.query_json("suspend", component)
        sent_identifiers = [f"m{index}" for index in range(len(messages))]
        for identifier, (node, is_keyed) in zip(sent_identifiers, messages, strict=True):
            path = f"components/{component}/send/append_operation"
            status, response = await http.send_once(
                path, {"id": identifier}, identifier if is_keyed else None, 10, node
            )
            if status != 200:
                raise RuntimeError(f"{path} returned status={status}: {response}")
        await cluster.query_json("resume", component)
        context.evidence["operations"] += len(messages)
        if (identifiers := await list_operation_ids(context, component)) != sent_identifiers:
            context.record_violation(f"order: {description}: sent {sent_identifiers}, delivered {identifiers}")


@register_scenario("clients")
async def run_http_read_after_send(context: Context) -> None:
    """Without a fault or suspension, a call follows an acknowledged keyed send to a busy component."""
    await context.set_up(3, shard_count=3)
    workload = context.workload

    async def keep_busy() -> None:
        while True:
            await workload.call_keyed("bulk", "recorder-1", "relay_burst", {"peer": "recorder-2", "count": 300})

    tasks = [asyncio.create_task(keep_busy()) for _ in range(16)]
    for index in range(40):
        path = "components/recorder-1/{}/append_operation"
        await workload.http.send_until_answered(path.format("send"), {"id": f"write-{index}"}, f"write-{index}", 30)
        await workload.http.send_until_answered(path.format("call"), {"id": f"read-{index}"}, None, 30)
    for task in tasks:
        task.cancel()
    identifiers = await list_operation_ids(context, "recorder-1")
    context.evidence["operations"] += 80
    if count := sum(identifiers.index(f"read-{i}") < identifiers.index(f"write-{i}") for i in range(40)):
        context.record_violation(f"order: {count} of 40 calls ran before the send that preceded them")


@register_scenario("clients")
async def run_proof_order(context: Context) -> None:
    """A proof reaches a suspended component by five routes, and must follow 500 final messages."""
    await context.set_up(3, shard_count=3)
    cluster, module = context.cluster, context.module_directory / "recorder_v1.wasm"
    with await asyncio.to_thread(Client, cluster.config_path) as client:
        session = await asyncio.to_thread(client.open_session)
        for index, shards in enumerate([(1, 1, 1), (1, 2, 3), (1, 2, 2), (1, 1, 2), (1, 2, 1)]):
            names, roots = [f"{role}-{index}" for role in ("subject", "receiver", "helper")], []
            for name, shard in zip(names, shards, strict=True):
                await cluster.query_json("deploy", name, module, json.dumps({"name": name}), "--shard", shard)
                roots.append(await asyncio.to_thread(session.import_name, name))
            subject, receiver, helper = roots
            await receiver.start_call("watch_subject", subject=subject, helper=helper)
            await asyncio.sleep(0.3)
            await cluster.query_json("suspend", names[1])
            await subject.start_call("send_many_and_exit", receiver=receiver, count=500)
            call = receiver.start_call("receive_proof", id="client", subject=subject, proof=await subject.monitor())
            await faults.kill_node(context, (await cluster.get_shard_status(shards[1]))["leader"], 0.3)
            await cluster.query_json(
                "upgrade", names[1], module, json.dumps({"id": "u", "peer": "", "must_fail": False})
            )
            await cluster.query_json("resume", names[1])
            await call
            log = (await read_final_logs(context.workload.http, [names[1]]))[names[1]]
            entries = [entry for entry in log if entry[0] != "upgrade"]
            context.evidence["operations"] += len(entries)
            routes = sorted(entry[1] for entry in entries[500:])
            if routes != ["client", "message", "monitor", "rejection", "result"]:
                context.record_violation(f"termination: with shards={shards}, only {routes} follow the final messages")


@register_scenario("clients")
async def run_key_retention(context: Context) -> None:
    """A keyed call takes 8 s in a session with `idle_timeout_s=10`; its key is repeated 9 s later."""
    await check_key_retention(context, has_leader_change=False)


@register_scenario("clients")
async def run_key_retention_failover(context: Context) -> None:
    """The same, with a restart of the leader while the call is pending."""
    await check_key_retention(context, has_leader_change=True)


async def check_key_retention(context: Context, has_leader_change: bool) -> None:
    await context.set_up(3, shard_count=3)

    def call_with_key(timeout_s: float) -> None:
        with (
            Client(context.cluster.config_path, timeout_s=timeout_s) as client,
            contextlib.suppress(errors.ResultTimeoutError),
        ):
            root = client.open_session(key="payments", idle_timeout_s=10).import_name("recorder-1")
            root.call_with_key("invoice-17", "defer_answer", id="invoice-17", is_durable=True, delay_ms=8000)

    earliest_outcome_s = time.monotonic() + 8
    await asyncio.to_thread(call_with_key, 1)
    if has_leader_change:
        await faults.kill_node(context, (await context.cluster.get_shard_status(1))["leader"], 0)
    await asyncio.sleep(earliest_outcome_s + 9 - time.monotonic())
    await asyncio.to_thread(call_with_key, 20)
    log = (await read_final_logs(context.workload.http, ["recorder-1"]))["recorder-1"]
    context.evidence["operations"] += 2
    if (delivery_count := [entry[0] for entry in log].count("deferred")) != 1:
        context.record_violation(f"duplicate: one idempotency key caused {delivery_count} deliveries")


@register_scenario("clients")
async def run_name_rebinding(context: Context) -> None:
    """A name is terminated and deployed again while one node is paused; that node is then used."""
    await context.set_up(3, shard_count=3)
    cluster, http = context.cluster, context.workload.http
    module, arguments = context.module_directory / "recorder_v1.wasm", json.dumps({"name": "service"})
    await cluster.deploy_name("service", module, arguments, "--shard", 1)
    gateway = next(node for node in cluster.nodes[::-1] if node != 1)
    for index in range(5):
        await context.require_recovery("a pause")
        await http.send_once("components/service/call/get_log_length", key=f"read-{index}", node=gateway)
        context.record_fault(f"SIGSTOP node={gateway} while the name is bound again")
        cluster.pause_node(gateway)
        await cluster.query_json("terminate", "service")
        await cluster.deploy_name("service", module, arguments, "--shard", 1)
        cluster.resume_node(gateway)
        identifier = f"message-{index}"
        path = "components/service/send/append_operation"
        status, response = await http.send_once(path, {"id": identifier}, identifier, 10, gateway)
        context.evidence["operations"] += 1
        if identifier not in await list_operation_ids(context, "service"):
            context.record_violation(f"loss: sent after the deploy returned, got {status} {response}, not delivered")
    terminated = [summary for summary in await cluster.query_json("list", "--all") if summary["status"] != "running"]
    context.record_measurement("dead_letters_of_terminated_components", sum(s["dead_letter_count"] for s in terminated))
    context.record_measurement("dead_letters_of_shard", len(await cluster.query_json("dead-letters", "c1.0.0")))


@register_scenario("clients")
async def run_name_rebinding_in_sweep(context: Context) -> None:
    """Without a fault, a name that has 30,000 waiting callers is terminated and deployed again."""
    await context.set_up(3, shard_count=3)
    cluster, workload = context.cluster, context.workload
    await park_promises(context, "recorder-1", 10_000)
    for node in cluster.nodes:
        await workload.http.send_once("components/recorder-1/call/get_log_length", node=node)
    await cluster.query_json("terminate", "recorder-1")
    module = context.module_directory / "recorder_v1.wasm"
    await cluster.deploy_name("recorder-1", module, json.dumps({"name": "new"}), "--shard", 2)
    deploy_s, stale_times_s = time.monotonic(), []
    while (elapsed_s := time.monotonic() - deploy_s) < 10:
        status, _ = await workload.http.send_once("components/recorder-1/call/get_log_length")
        context.evidence["operations"] += 1
        stale_times_s += [elapsed_s] * (status == 410)
        await asyncio.sleep(0.01)
    if stale_times_s:
        context.record_violation(
            f"termination: {len(stale_times_s)} calls to the live name got 410,"
            f" until {stale_times_s[-1]:.2f} s after its deploy"
        )


@register_scenario("clients")
async def run_concurrent_deploys(context: Context) -> None:
    """Deploys of one name race, or lose the control group's leader. One component must remain."""
    await context.set_up(3, shard_count=3)
    cluster = context.cluster
    module = context.module_directory / "stressor.wasm"
    for index in range(10):
        deploys = asyncio.gather(
            *(cluster.run_command("deploy", f"service-{index}", module, "--json") for _ in range(3))
        )
        if index % 2:
            await asyncio.sleep(context.generator.uniform(0, 0.03))
            await faults.kill_node(context, (await cluster.get_shard_status(0))["leader"], 0.2)
        results = await deploys
        context.evidence["operations"] += len(results)
        if len({result.parse_json()["component"] for result in results if result.exit_code == 0}) != 1:
            context.record_violation(f"deploy: expected successes that report one component, got {results}")
        await context.require_recovery("a deploy")
    if unnamed := [summary for summary in await cluster.query_json("list") if not summary.get("name")]:
        context.record_violation(f"deploy: {len(unnamed)} components of failed deploys are running")


@register_scenario("clients")
async def run_keys_after_recovery(context: Context) -> None:
    """Two of three nodes are lost while idle; after `cluster recover`, a client repeats its key."""
    await context.set_up(3, shard_count=1)
    cluster, http = context.cluster, context.workload.http
    path, body = "components/recorder-1/call/append_operation", {"id": "payment-17"}
    context.log_event(f"first response: {await http.send_until_answered(path, body, 'payment-17')}")
    await asyncio.sleep(2)
    context.record_fault("nodes 2 and 3 are lost permanently")
    await asyncio.gather(cluster.stop_node(2), cluster.stop_node(3))
    await asyncio.sleep(2)
    context.log_event(f"cluster recover: {await cluster.recover_cluster([2, 3])}")
    await asyncio.sleep(3)
    async with asyncio.timeout(60):
        context.log_event(f"repeated response: {await http.send_until_answered(path, body, 'payment-17')}")
    context.evidence["operations"] += 2
    if (identifiers := await list_operation_ids(context, "recorder-1")) != ["payment-17"]:
        context.record_violation(f"duplicate: one idempotency key was delivered as {identifiers}")
