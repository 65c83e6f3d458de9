"""Failures that an operator expects to survive. Outages are measurements, because the manual permits them."""

import asyncio
import signal
import time
from collections import Counter
from typing import Any

from audit import faults
from audit.context import Context, register_scenario

OBSERVATION_S = 60  # Three times the replacement timeout.


async def observe_outage(context: Context, name: str) -> bool:
    """Waits without intervening. Returns whether some shard still answers no call."""
    await asyncio.sleep(OBSERVATION_S)
    stalled_components = context.list_stalled_components(OBSERVATION_S - 5)
    shards = await context.cluster.list_shards()
    unavailable_shards = [shard["shard"] for shard in shards if shard["health"] == "unavailable"]
    context.record_measurement(f"{name}_unavailable_shards", f"{unavailable_shards} of 0..{len(shards) - 1}")
    context.record_measurement(f"{name}_recorders_without_answers", len(stalled_components))
    if unavailable_shards:
        await context.log_status()
    return bool(unavailable_shards or stalled_components)


async def vouch_for_nodes(context: Context) -> None:
    """Applies the manual's remedy until no shard is unavailable."""
    cluster, start_s, command_count = context.cluster, time.monotonic(), 0
    for _ in range(3):
        for node in cluster.list_reachable_nodes():
            if not any(shard["health"] == "unavailable" for shard in (await cluster.list_shards())):
                break
            result = await cluster.run_command("cluster", "vouch", node, "--accept-data-loss")
            command_count += result.exit_code == 0
            context.log_event(f"vouch node={node}: {result.stdout.strip()} {result.stderr}")
    context.record_measurement("vouch_commands", f"{command_count} in {time.monotonic() - start_s:.1f} s")


async def choose_related_nodes(context: Context) -> tuple[int, int]:
    """Returns two nodes that hold replicas of one shard."""
    shard = context.generator.choice(list(context.workload.shards.values()))
    return tuple(context.generator.sample((await context.cluster.get_shard_status(shard))["replicas"], 2))


async def fail_node_and_restart_another(context: Context, node_count: int, delay_s: float, **options: Any) -> None:
    await context.set_up(node_count, shard_count=node_count, **options)
    context.workload.start_clients(has_upgrades=False, has_sessions=False)
    await asyncio.sleep(3)
    dead_node, restarted_node = await choose_related_nodes(context)
    context.record_fault(f"node={dead_node} is lost permanently")
    await context.cluster.stop_node(dead_node)
    await asyncio.sleep(delay_s)
    await faults.kill_node(context, restarted_node, 0, signal.SIGTERM)
    if await observe_outage(context, "after_restart"):
        await vouch_for_nodes(context)
    await context.finish_and_check()


async def fail_site(context: Context, node_count: int, **options: Any) -> None:
    await context.set_up(node_count, shard_count=node_count, **options)
    context.workload.start_clients(has_upgrades=False, has_sessions=False)
    await asyncio.sleep(3)
    shards = await context.cluster.list_shards()
    context.log_event(f"replicas per node: {dict(Counter(n for shard in shards for n in shard['replicas']))}")
    await faults.kill_cluster(context, (context.generator.choice(shards[0]["replicas"]),))
    if await observe_outage(context, "after_power_loss"):
        await vouch_for_nodes(context)
    await context.finish_and_check()


@register_scenario("availability")
async def run_dead_and_restart_7(context: Context) -> None:
    """Seven nodes: one dies, and 5 s later another restarts cleanly with its disk."""
    await fail_node_and_restart_another(context, 7, 5)


@register_scenario("availability")
async def run_dead_and_late_restart_5(context: Context) -> None:
    """Five nodes: one dies, and another restarts after the replicas have been replaced."""
    await fail_node_and_restart_another(context, 5, 35)


@register_scenario("availability")
async def run_dead_and_late_restart_3(context: Context) -> None:
    """Three nodes: one dies, and 35 s later another restarts."""
    await fail_node_and_restart_another(context, 3, 35)


@register_scenario("availability")
async def run_dead_and_restart_5_replicas(context: Context) -> None:
    """Five replicas on five nodes: one node dies, and the others restart in turn."""
    await context.set_up(5, shard_count=3, replica_count=5)
    cluster = context.cluster
    context.workload.start_clients(has_upgrades=False, has_sessions=False)
    await asyncio.sleep(3)
    dead_node, *other_nodes = context.generator.sample(cluster.nodes, 5)
    context.record_fault(f"node={dead_node} is lost permanently")
    await cluster.stop_node(dead_node)
    for node in other_nodes:
        await asyncio.sleep(25)
        await context.log_status()
        await faults.kill_node(context, node, 0, signal.SIGTERM)
    if await observe_outage(context, "after_restarts"):
        await vouch_for_nodes(context)
    await context.finish_and_check()


@register_scenario("availability")
async def run_power_loss_7(context: Context) -> None:
    """Seven nodes lose power, and one does not return."""
    await fail_site(context, 7)


@register_scenario("availability")
async def run_power_loss_5_replicas(context: Context) -> None:
    """Seven nodes with five replicas lose power, and one does not return."""
    await fail_site(context, 7, replica_count=5)


@register_scenario("availability")
async def run_rack_loss(context: Context) -> None:
    """Six nodes in three racks: one rack is lost, and 35 s later a node of another restarts."""
    await context.set_up(6, shard_count=6, domain_count=3)
    cluster = context.cluster
    context.workload.start_clients(has_upgrades=False, has_sessions=False)
    await asyncio.sleep(3)
    context.record_fault("nodes 1 and 4 (rack-0) are lost permanently")
    await asyncio.gather(cluster.stop_node(1), cluster.stop_node(4))
    await asyncio.sleep(35)
    await context.log_status()
    await faults.kill_node(context, context.generator.choice(cluster.list_reachable_nodes()), 0)
    if await observe_outage(context, "after_restart"):
        await vouch_for_nodes(context)
    await context.finish_and_check()


@register_scenario("availability")
async def run_partial_partition(context: Context) -> None:
    """Six nodes: for 30 s each, links fail while every shard keeps a majority that clients reach."""
    await context.set_up(6, shard_count=4, has_proxy=True)
    cluster, workload = context.cluster, context.workload
    workload.start_clients(has_upgrades=False, has_sessions=False)
    workload.start_probes()
    await asyncio.sleep(3)
    first = await cluster.get_shard_status(1)
    shards = (await cluster.list_shards())[1:]
    second = next(shard for shard in shards if not set(shard["replicas"]) & set(first["replicas"]))
    context.log_event(f"first={first} second={second}")
    partitions = {
        "one link between two leaders": faults.list_directions([first["leader"]], [second["leader"]]),
        "one direction of that link": faults.list_directions([first["leader"]], [second["leader"]], False),
        "one leader and the other replica set": faults.list_directions([first["leader"]], second["replicas"]),
    }
    for description, directions in partitions.items():
        start_s = time.monotonic()
        partition = asyncio.create_task(faults.partition_network(context, description, directions, 30))
        await asyncio.sleep(25)
        await context.log_status()
        await partition
        await context.require_recovery(description)
        await asyncio.sleep(8)
        longest_s: dict[str, float] = {}
        for probe in workload.probes:
            duration_s = (probe["end_s"] or time.monotonic()) - probe["start_s"]
            if probe["start_s"] + duration_s > start_s and duration_s > 1.5:
                pair = f"{workload.shards[probe['component']]}->{workload.shards[probe['peer']]}"
                longest_s[pair] = max(longest_s.get(pair, 0), round(duration_s, 1))
        context.record_measurement(f"slowest calls between shards, {description}", longest_s)
    await context.finish_and_check()


@register_scenario("availability")
async def run_latent_corruption(context: Context) -> None:
    """One bit flips in a leader's cold table file. Once all is healthy, another node's disk is replaced."""
    await context.set_up(3, ["--log-truncation-mib", "8"], shard_count=3)
    cluster, workload, generator = context.cluster, context.workload, context.generator
    for _ in range(200):
        payload = generator.randbytes(25_000).hex()
        await workload.call_keyed("bulk", "recorder-1", "append_operation", {"payload": payload})
    await asyncio.sleep(3)
    leader = (await cluster.get_shard_status(1))["leader"]
    path = max(cluster.get_node_directory(leader).glob("store/state/*.sst"), key=lambda path: path.stat().st_size)
    context.record_fault(f"running node={leader}: {faults.damage_file(path, 'flip-bit', generator)}")
    workload.start_clients(has_upgrades=False, has_sessions=False)
    await asyncio.sleep(30)
    await context.log_status()
    await faults.wipe_node(context, next(node for node in cluster.nodes[::-1] if node != leader), 1)
    await asyncio.sleep(5)
    if not cluster.is_running(leader):
        context.log_event(f"node={leader} has exit_code={cluster.processes[leader].returncode}; restarting it")
        cluster.start_node(leader)
    if await observe_outage(context, "after_disk_replacement"):
        await vouch_for_nodes(context)
        if await observe_outage(context, "after_vouch"):
            return  # Only `cluster recover --accept-data-loss` remains.
    await context.finish_and_check()


@register_scenario("availability")
async def run_control_group_loss(context: Context) -> None:
    """Seven nodes: most of the control group's nodes are down for 15 s."""
    await context.set_up(7, shard_count=7)
    cluster = context.cluster
    context.workload.start_clients(has_upgrades=False, has_sessions=False)
    await asyncio.sleep(3)
    control_nodes = (await cluster.get_shard_status(0))["replicas"]
    outages = asyncio.gather(*(faults.kill_node(context, node, 15) for node in control_nodes[:3]))
    await asyncio.sleep(12)
    shards = await cluster.list_shards()
    context.record_measurement("unavailable_shards", [s["shard"] for s in shards if s["health"] == "unavailable"])
    context.record_measurement("recorders_without_answers", context.list_stalled_components(5))
    await outages
    await context.require_recovery("the return of the control group")
    await context.finish_and_check()
