"""Restores, and the termination of trees of components, during faults."""

import asyncio
import json
from collections.abc import Iterator
from pathlib import Path

from audit import faults
from audit.cluster import Cluster
from audit.context import RECOVERY_TIMEOUT_S, Context, register_scenario
from audit.http_client import HttpClient

RESTORABLE_NAMES = [f"restorable-{index}" for index in range(6)]
BUSY_COUNT = 4  # The other components get no message.


def check_transitions(name: str, transitions: list[list], generations: list[int]) -> Iterator[str]:
    """`generations` has that of each restore so far. Each must begin with its only hook."""
    if transitions[0][1] != 0 or transitions[0][0] == "hook" or transitions[1:] != [["hook", g] for g in generations]:
        yield f"restore: {name} has transitions={transitions} after restores to generations={generations}"


async def restore_with_faults(context: Context, archive: Path, is_interrupted: bool) -> Cluster:
    target = context.cluster = await context.create_cluster(3, shard_count=2)
    restore = asyncio.create_task(target.run_command("restore", archive))
    if is_interrupted:
        await asyncio.sleep(context.generator.uniform(0.1, 0.8))
        await faults.kill_cluster(context)
    if (result := await restore).exit_code != 0:
        context.log_event(f"the restore is repeated after: {result.stderr}")
        await target.query_json("restore", archive)
    await faults.kill_cluster(context)  # While the hooks run.
    await context.require_recovery("a restore")
    return target


async def check_restored_components(context: Context, lineages: dict[str, list[int]]) -> dict[str, list[int]]:
    """`lineages` has each component's generations in the archive. Returns them with the current ones."""
    cluster, new_lineages = context.cluster, {}
    for name in RESTORABLE_NAMES:
        new_lineages[name] = [*lineages[name], (await cluster.query_json("generation", name))["generation"]]
    for name in RESTORABLE_NAMES[BUSY_COUNT:]:
        async with asyncio.timeout(RECOVERY_TIMEOUT_S):
            while (await cluster.run_command("logs", name)).stdout.count("hook ran") < len(new_lineages[name]):
                await asyncio.sleep(0.3)
    await faults.fail_leader(context, 1, "kill")
    await context.require_recovery("a failover after a restore")
    http = HttpClient(cluster)
    try:
        for name, generations in new_lineages.items():
            transitions = await http.call_method(name, "read_transitions")
            context.evidence["operations"] += 1
            context.record_violations(list(check_transitions(name, transitions, generations)))
        corrupted = [*transitions[:-1], ["message", generations[-1]], transitions[-1]]
        context.require_detection("message before the hook", check_transitions(name, corrupted, generations), "restore")
    finally:
        await http.close()
    await context.check_cluster(cluster)
    return new_lineages


@register_scenario("safety", ["restorable"])
async def run_restore_hook(context: Context) -> None:
    """A backup with traffic in flight is restored twice, and a restored cluster's backup once, with crashes."""
    await context.set_up(3, shard_count=3)
    cluster, module = context.cluster, context.module_directory / "restorable.wasm"
    for index, name in enumerate(RESTORABLE_NAMES):
        await cluster.query_json("deploy", name, module, "--shard", index % 3 + 1)
        await context.workload.http.call_method(name, "receive_message")
    for index, name in enumerate(RESTORABLE_NAMES[:BUSY_COUNT]):
        peer = {"$ref": f"root:{RESTORABLE_NAMES[(index + 1) % BUSY_COUNT]}"}
        await cluster.query_json("call", name, "start_traffic", json.dumps({"peer": peer}))
    await faults.kill_cluster(context)  # A crash is no restore.
    await context.require_recovery("a crash")
    archives = [context.directory / f"{index}.backup" for index in range(2)]
    await cluster.query_json("backup", archives[0])
    cluster.destroy()
    original: dict[str, list[int]] = {name: [] for name in RESTORABLE_NAMES}
    target = await restore_with_faults(context, archives[0], is_interrupted=False)
    first = await check_restored_components(context, original)
    await target.query_json("backup", archives[1])
    target.destroy()
    lineages = [first]
    for archive, archived_lineages in zip(archives, (original, first), strict=True):
        target = await restore_with_faults(context, archive, is_interrupted=True)
        lineages.append(await check_restored_components(context, archived_lineages))
        target.destroy()
        archive.unlink()
    for name in RESTORABLE_NAMES:
        if len({0, *(generations := [lineage[name][-1] for lineage in lineages])}) != 4:
            context.record_violation(f"restore: three restores of {name} have generations={generations}")


@register_scenario("safety", ["tree_node"])
async def run_tree_termination(context: Context) -> None:
    """`terminate --tree` meets spawns in flight and a failover. The whole tree ends, and nothing else does."""
    await context.set_up(3, shard_count=3)
    cluster, generator = context.cluster, context.generator
    module = context.module_directory / "tree_node.wasm"
    module_hash = (await cluster.run_command("upload", module)).stdout.strip()

    async def deploy_tree(name: str, height: int) -> str:
        arguments = {"spawner": {"$ref": "spawner"}, "module": module_hash, "tree": name, "height": height}
        command = ("deploy", name, module, json.dumps(arguments), "--label", f"tree={name}")
        return (await cluster.query_json(*command))["component"]

    async def list_members(name: str, *flags: str) -> list[dict]:
        return await cluster.query_json("list", "--label", f"tree={name}", *flags)

    async def terminate_tree(name: str, root: str) -> None:
        result = await cluster.run_command("terminate", root, "--tree")
        if result.exit_code != 0:
            context.record_violation(f"tree: terminating {name} failed: {result.stderr}")
        elif survivors := await list_members(name):
            context.record_violation(f"tree: {len(survivors)} of {name} run after the command, such as {survivors[0]}")

    await deploy_tree("bystander", 3)
    context.workload.start_clients()
    names = []
    for index, kind in enumerate(("kill", "pause", "kill-all", "terminate") * 2):
        names.append(name := f"tree-{index}")
        leader = (await cluster.get_shard_status(generator.randrange(4)))["leader"]
        root = await deploy_tree(name, 6 + index % 2)
        await asyncio.sleep(generator.uniform(0.2, 0.9))
        termination = asyncio.create_task(terminate_tree(name, root))
        await asyncio.sleep(generator.uniform(0, 0.1))
        context.evidence["faults_during_termination"] += not termination.done()
        await faults.fail_node(context, leader, kind)
        await termination
        await context.require_recovery("a fault during the termination of a tree")
    await context.finish_and_check()
    for name in names:
        context.evidence["terminated_components"] += len(await list_members(name, "--all"))
        if survivors := await list_members(name):
            context.record_violation(f"tree: {len(survivors)} of {name} run at the end, such as {survivors[0]}")
    # Of the 1 + 3 + 9 + 27 components, the 3 at height 2 exit.
    if (running_count := len(await list_members("bystander"))) != 37:
        context.record_violation(f"tree: expected 37 running components in another tree, got {running_count}")
