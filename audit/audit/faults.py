"""Faults of one node, and network partitions."""

import asyncio
import itertools
import os
import random
import shutil
import signal
from collections.abc import Iterable
from pathlib import Path

from audit.context import Context

# A small log threshold and memtable make the nodes create table files and send snapshots.
SMALL_STORE_FLAGS = ("--log-truncation-mib", "1", "--log-retention-mib", "2", "--state-memtable-mib", "1")
FAILOVER_PAUSE_S = 1.5  # Longer than the election timeout.


async def kill_node(context: Context, node: int, duration_s: float, stop_signal: int = signal.SIGKILL) -> None:
    context.record_fault(f"{signal.Signals(stop_signal).name} node={node} for {duration_s:.1f} s")
    await context.cluster.stop_node(node, stop_signal)
    await asyncio.sleep(duration_s)
    context.cluster.start_node(node)


async def pause_node(context: Context, node: int, duration_s: float) -> None:
    context.record_fault(f"SIGSTOP node={node} for {duration_s:.1f} s")
    context.cluster.pause_node(node)
    await asyncio.sleep(duration_s)
    context.cluster.resume_node(node)


async def wipe_node(context: Context, node: int, duration_s: float) -> None:
    context.record_fault(f"empty disk on node={node} after {duration_s:.1f} s down")
    await context.cluster.stop_node(node)
    context.cluster.wipe_node(node)
    await asyncio.sleep(duration_s)
    context.cluster.start_node(node)


async def kill_cluster(context: Context, absent_nodes: tuple[int, ...] = ()) -> None:
    cluster = context.cluster
    context.record_fault(f"SIGKILL of all nodes; absent_nodes={absent_nodes}")
    await asyncio.gather(*map(cluster.stop_node, cluster.nodes))
    await asyncio.sleep(0.5)
    for node in cluster.nodes:
        if node not in absent_nodes:
            cluster.start_node(node)


async def fail_leader(context: Context, shard: int, kind: str, duration_s: float = 0.3) -> None:
    """`kind` is `kill`, `terminate`, `pause`, or `kill-all`, which kills every node."""
    leader = (await context.cluster.get_shard_status(shard))["leader"]
    await fail_node(context, leader, kind, duration_s)


async def fail_node(context: Context, node: int, kind: str, duration_s: float = 0.3) -> None:
    if kind == "kill-all":
        await kill_cluster(context)
    elif kind == "pause":
        await pause_node(context, node, max(duration_s, FAILOVER_PAUSE_S))
    else:
        await kill_node(context, node, duration_s, {"kill": signal.SIGKILL, "terminate": signal.SIGTERM}[kind])


async def throttle_nodes(context: Context) -> None:
    """Until it is cancelled, lets each node run for 10 ms in every 40, which is far below any timeout."""
    context.record_fault("all nodes run at a quarter of their speed")
    processes = list(context.cluster.processes.values())
    try:
        for next_signal, duration_s in itertools.cycle([(signal.SIGSTOP, 0.03), (signal.SIGCONT, 0.01)]):
            for process in processes:
                process.send_signal(next_signal)
            await asyncio.sleep(duration_s)
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)


async def copy_disk(context: Context, node: int) -> Path:
    """Takes a crash-consistent copy of the node's directory, while its process is paused."""
    cluster = context.cluster
    copy = cluster.directory / f"copy-{node}"
    shutil.rmtree(copy, ignore_errors=True)
    cluster.pause_node(node)
    await asyncio.sleep(0.05)
    await asyncio.to_thread(shutil.copytree, cluster.get_node_directory(node), copy)
    cluster.resume_node(node)
    return copy


def list_directions(
    senders: Iterable[int], receivers: Iterable[int], is_symmetric: bool = True
) -> list[tuple[int, int]]:
    directions = [pair for pair in itertools.product(senders, receivers) if pair[0] != pair[1]]
    return directions + [pair[::-1] for pair in directions] * is_symmetric


async def partition_network(
    context: Context,
    description: str,
    directions: list[tuple[int, int]],
    duration_s: float,
    isolated_nodes: Iterable[int] = (),
) -> None:
    """Clients avoid `isolated_nodes`, so that stalls measure the cluster and not a client's timeout."""
    context.record_fault(f"partition for {duration_s:.1f} s: {description}")
    context.cluster.isolated_nodes = set(isolated_nodes)
    context.cluster.block_directions(directions)
    await asyncio.sleep(duration_s)
    context.cluster.block_directions([])
    context.cluster.isolated_nodes = set()


def damage_file(path: Path, damage: str, generator: random.Random) -> str:
    """Applies `damage` inside the written part of the file, and returns a description."""
    content = bytearray(path.read_bytes())
    used_bytes = max(len(content.rstrip(b"\0")), 1)
    offset = generator.randrange(used_bytes)
    if damage == "delete":
        path.unlink()
    elif damage == "truncate":
        os.truncate(path, offset)
    else:
        with path.open("r+b") as file:
            if damage == "flip-bit":
                file.seek(offset)
                file.write(bytes([(content[offset] if content else 0) ^ 1 << generator.randrange(8)]))
            else:
                file.seek(offset := offset // 512 * 512)
                file.write(bytes(min(512, len(content) - offset)))
    return f"{damage} {path.parent.name}/{path.name} at offset={offset} of {used_bytes}"
