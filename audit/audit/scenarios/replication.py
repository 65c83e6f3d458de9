"""Large commits, changes of the replica count, and the step from the previous release, during faults."""

import asyncio
import signal
import time

from audit import faults
from audit.context import RECOVERY_TIMEOUT_S, Context, register_scenario
from audit.scenarios.moves import move_component
from audit.scenarios.safety import park_promises

# `(row_count, size_bytes)`: near the limits of 32 MiB and of 131,072 operations for one delivery.
WRITE_SETS = ((14_000, 2048), (120_000, 16), (28, 1_000_000))
READ_PAGE_BYTES = 4_000_000


async def check_rows(context: Context, name: str, row_count: int, size_bytes: int, revision: int) -> None:
    page_size = min(READ_PAGE_BYTES // size_bytes, 30_000)
    for start in range(0, row_count, page_size):
        end = min(start + page_size, row_count)
        result = await context.workload.http.call_method(
            name, "count_rows", start=start, end=end, size_bytes=size_bytes
        )
        context.evidence["operations"] += 1
        if result != [revision, [[revision, end - start]]]:
            context.record_violation(f"atomicity: {name} has {result} in rows {start}..{end} at revision={revision}")


@register_scenario("safety", ["bulk_writer"])
async def run_large_commits(context: Context) -> None:
    """Leaders fail while they commit write sets near a delivery's limits. Each commits once, and whole."""
    await context.set_up(3, shard_count=3)
    cluster, http, generator = context.cluster, context.workload.http, context.generator
    context.workload.start_clients()
    for shard, (row_count, size_bytes) in enumerate(WRITE_SETS, 1):
        name, arguments = f"writer-{shard}", {"row_count": row_count, "size_bytes": size_bytes}
        await cluster.query_json("deploy", name, context.module_directory / "bulk_writer.wasm", "--shard", shard)
        duration_s = 0.0  # Of the write without a fault, so that faults meet a commit on any machine.
        for revision, kind in enumerate((None, "kill", "kill-all", "pause", "kill"), 1):
            leader, start_s = (await cluster.get_shard_status(shard))["leader"], time.monotonic()
            path = f"components/{name}/call/write_rows"
            write = asyncio.create_task(http.send_until_answered(path, arguments, f"write-{revision}", 10))
            if kind:
                await asyncio.sleep(generator.uniform(0.2, 0.9) * duration_s)
                context.evidence["faults_during_write"] += not write.done()
                await faults.fail_node(context, leader, kind)
            async with asyncio.timeout(RECOVERY_TIMEOUT_S):
                _, response = await write
            duration_s = duration_s or time.monotonic() - start_s
            if response != {"result": revision}:
                context.record_violation(f"response: write {revision} of {name} got {response}")
            await context.require_recovery("a fault during a large commit")
            await check_rows(context, name, row_count, size_bytes, revision)
    await context.finish_and_check()


@register_scenario("stress", ["bulk_writer"])
async def run_large_commit_on_slow_nodes(context: Context) -> None:
    """On nodes at a quarter of their speed, one delivery writes 120,000 rows. It must commit."""
    await context.set_up(3, shard_count=3)
    cluster, http = context.cluster, context.workload.http
    await cluster.query_json("deploy", "writer", context.module_directory / "bulk_writer.wasm", "--shard", 2)

    async def write_rows(row_count: int, key: str) -> None:
        arguments = {"row_count": row_count, "size_bytes": 16}
        async with asyncio.timeout(RECOVERY_TIMEOUT_S):
            await http.send_expecting_success("components/writer/call/write_rows", arguments, key)

    await write_rows(120_000, "full-speed")
    throttle = asyncio.create_task(faults.throttle_nodes(context))
    try:
        await write_rows(1000, "small")
        await write_rows(120_000, "large")
    except TimeoutError:
        context.record_violation(f"liveness: a delivery within the limits did not commit in {RECOVERY_TIMEOUT_S} s")
        return
    finally:
        throttle.cancel()
        logs = "".join(cluster.get_log_path(node).read_text(errors="replace") for node in cluster.nodes)
        context.record_measurement("control_leader_count", logs.count("became the leader shard=0"))
    await check_rows(context, "writer", 120_000, 16, 3)


@register_scenario("safety")
async def run_replica_count_changes(context: Context) -> None:
    """The replica count of five nodes goes through 5, 2, 4, 1 and 3, with a leader's fault during each change."""
    await context.set_up(5, faults.SMALL_STORE_FLAGS, shard_count=3)
    cluster, generator = context.cluster, context.generator
    context.workload.payload_bytes = 2000
    context.workload.start_clients()
    await asyncio.sleep(3)
    for replica_count, kind in ((5, "kill"), (2, "pause"), (4, "kill-all"), (1, "kill"), (3, "kill")):
        leader = (await cluster.get_shard_status(generator.randrange(4)))["leader"]
        change = asyncio.create_task(cluster.run_command("cluster", "set-replicas", replica_count))
        await asyncio.sleep(generator.uniform(0.1, 0.8))
        context.evidence["faults_during_change"] += not change.done()
        await faults.fail_node(context, leader, kind, 1)
        if (result := await change).exit_code != 0:
            await context.log_status()
            context.record_violation(f"replicas: set-replicas {replica_count} failed: {result.stderr}")
        await context.require_recovery(f"a change to replica_count={replica_count}")
        replica_counts = [len(shard["replicas"]) for shard in await cluster.list_shards()]
        if replica_counts != [5, *[replica_count] * 3]:  # The control group is first, and keeps five voters.
            context.record_violation(f"replicas: replica_counts={replica_counts} after set-replicas {replica_count}")
    await faults.wipe_node(context, (await cluster.get_shard_status(1))["leader"], 0.3)
    await context.require_recovery("an empty disk after the count has risen from 1 to 3")
    await context.finish_and_check()


@register_scenario("safety", needs_previous_release=True)
async def run_release_upgrade(context: Context) -> None:
    """The previous release is killed under load and during a sweep. The new binary starts, and is killed again."""
    assert context.previous_release
    binary, module_directory = context.binary, context.module_directory
    context.binary, context.module_directory = context.previous_release
    await context.set_up(3, faults.SMALL_STORE_FLAGS, shard_count=3)
    cluster, workload, generator = context.cluster, context.workload, context.generator
    workload.payload_bytes = 2000
    workload.start_clients()
    await asyncio.sleep(10)
    await park_promises(context, "recorder-1", 4000)
    await cluster.query_json("suspend", "recorder-3")
    await workload.upgrade_recorder("recorder-1", "commit", 2, "recorder-2")
    await cluster.stop_node(generator.choice(cluster.nodes))  # This replica then has a shorter log.
    await asyncio.sleep(0.3)
    cluster.binary = binary
    await faults.kill_cluster(context)
    for _ in range(3):  # While the stores are converted.
        await asyncio.sleep(generator.uniform(0.2, 1.5))
        await faults.kill_cluster(context)
    await cluster.query_json("resume", "recorder-3")
    await context.require_recovery("the start of the new binary")
    for kind in ("kill", "pause"):  # Modules from the previous SDK, and then the same source rebuilt.
        await asyncio.sleep(3)
        await faults.fail_leader(context, 1, kind)
        await context.require_recovery("a fault of the new binary")
        workload.module_directory = module_directory
    for name in workload.shards:
        if (upgrade := await workload.upgrade_recorder(name, "commit", 2, name))["exit_code"] != 0:
            context.record_violation(f"upgrade: the rebuilt module was refused: {upgrade}")
    await faults.wipe_node(context, (await cluster.get_shard_status(1))["leader"], 0.3)
    await context.require_recovery("an empty disk")
    await context.finish_and_check()


@register_scenario("safety", needs_previous_release=True)
async def run_release_restart(context: Context) -> None:
    """The documented upgrade under load: all nodes restart at once, and one is killed while it converts a shard."""
    assert context.previous_release
    binary = context.binary
    context.binary, context.module_directory = context.previous_release
    await context.set_up(3, shard_count=3)
    cluster = context.cluster
    context.workload.start_clients()
    await park_promises(context, "recorder-1", 4000)
    await asyncio.sleep(5)
    context.record_fault("SIGTERM of all nodes, and the start of the new binary")
    await asyncio.gather(*(cluster.stop_node(node, signal.SIGTERM) for node in cluster.nodes))
    cluster.binary = binary
    for node in cluster.nodes:
        cluster.start_node(node)
    async with asyncio.timeout(RECOVERY_TIMEOUT_S):
        while not (
            converting_nodes := [
                node for node in cluster.nodes if "converting the rows" in cluster.get_log_path(node).read_text()
            ]
        ):
            await asyncio.sleep(0.002)
    await faults.fail_node(context, converting_nodes[0], "kill", 0.3)
    await context.require_recovery("the start of the new binary")
    await asyncio.sleep(5)
    await context.finish_and_check()


@register_scenario("switch", needs_previous_release=True)
async def run_release_switch(context: Context) -> None:
    """`cluster upgrade` under load, with moved components. A node is killed as soon as any has switched."""
    assert context.previous_release
    binary = context.binary
    context.binary, context.module_directory = context.previous_release
    await context.set_up(4, shard_count=4)
    cluster, workload = context.cluster, context.workload
    workload.start_clients()
    await park_promises(context, "recorder-1", 4000)
    for name, home in workload.shards.items():
        if not await move_component(context, name, home % len(workload.shards) + 1):
            context.record_violation(f"incomplete: {name} has not moved before the switch")
    directories = [cluster.get_node_directory(node) for node in cluster.nodes]
    for directory in directories:
        (directory / "vatwork.staged").symlink_to(binary)
    context.record_fault("`cluster upgrade`")
    upgrade = asyncio.create_task(cluster.run_command("cluster", "upgrade", "--timeout", RECOVERY_TIMEOUT_S))
    while not upgrade.done() and not any(any(directory.glob("vatwork.format-*")) for directory in directories):
        await asyncio.sleep(0.002)
    # It restarts with the old binary.
    await faults.fail_node(context, context.generator.choice(cluster.nodes), "kill", 2)
    if (result := await upgrade).exit_code != 0:
        context.record_violation(f"upgrade: `cluster upgrade` has failed: {result.stderr}")
    cluster.binary = binary
    await context.require_recovery("the switch")
    for name, home in workload.shards.items():
        if not await move_component(context, name, home):
            context.record_violation(f"incomplete: {name} has not moved after the switch")
    await context.finish_and_check()
