# test: manual requires=root
"""Load with power losses that discard unsynced writes, I/O errors and full disks.

It needs root. Settings: SEED, DURATION_S, NODE_COUNT. With one node, no replica hides a missing sync.
"""

import asyncio
import contextlib
import os
import random
import time
from collections import Counter

from harness import IS_CONTROL, PromiseViolation, log_event, open_cluster, print_status, run_reproduction
from ledger_workload import LedgerWorkload, build_ledger
from loop_disks import LoopDiskCluster, enter_mount_namespace

from audit.faults import SMALL_STORE_FLAGS

SEED = int(os.environ.get("SEED", 1))
DURATION_S = int(os.environ.get("DURATION_S", 100))
NODE_COUNT = int(os.environ.get("NODE_COUNT", 1))
STORAGE_FAILURE_EXIT_CODE = 74


async def require_storage_exit(cluster: LoopDiskCluster, node: int) -> None:
    deadline = time.monotonic() + 20
    while cluster.is_running(node) and time.monotonic() < deadline:
        await asyncio.sleep(0.1)
    if (exit_code := cluster.processes[node].poll()) not in (None, STORAGE_FAILURE_EXIT_CODE):
        raise PromiseViolation(f"node={node} has exit_code={exit_code} after a storage failure")
    await cluster.stop_node(node)


async def inject_fault(cluster: LoopDiskCluster, kind: str, nodes: list[int]) -> None:
    for node in nodes:
        if kind == "power-loss":
            cluster.pause_node(node)
        elif kind == "io-error":
            cluster.fail_disk(node)
        else:
            with (cluster.get_node_directory(node) / "filler").open("wb") as file, contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), 0, cluster.disk_bytes)
    for node in nodes:
        if kind == "power-loss":
            cluster.fail_disk(node)
            await cluster.stop_node(node)
        else:
            await require_storage_exit(cluster, node)
    for node in nodes:
        cluster.remount_disk(node)
        (cluster.get_node_directory(node) / "filler").unlink(missing_ok=True)
        cluster.start_node(node)


async def run_scenario() -> str:
    module, generator, counts = build_ledger(), random.Random(SEED), Counter()
    async with open_cluster(NODE_COUNT, SMALL_STORE_FLAGS, LoopDiskCluster, shard_count=3) as (cluster, http):
        for node in cluster.nodes:  # Makes the copied configuration durable.
            cluster.freeze_disk(node)
            cluster.thaw_disk(node)
        workload = LedgerWorkload(cluster, http, SEED)
        await workload.start_clients(module)
        await asyncio.sleep(3)
        deadline = time.monotonic() + (0 if IS_CONTROL else DURATION_S)
        while time.monotonic() < deadline:
            kind = generator.choice(["power-loss"] * 3 + ["io-error", "full-disk"])
            nodes = generator.sample(cluster.nodes, generator.choice([1, NODE_COUNT]))
            log_event(f"{kind} {nodes}")
            counts[kind] += 1
            await inject_fault(cluster, kind, nodes)
            if not await cluster.wait_until_healthy(60) or not all(map(cluster.is_running, nodes)):
                await print_status(cluster)
                raise PromiseViolation(f"no recovery after kind={kind}")
            if damaged_stores := list(cluster.directory.glob("node-*/store.damaged-*")):
                raise PromiseViolation(f"kind={kind} was taken for damage: {damaged_stores}")
            await asyncio.sleep(3 * generator.random())
        if not await workload.stop_clients(60):
            raise PromiseViolation("requests are unanswered on a healthy cluster")
        if violations := await workload.find_violations():
            raise PromiseViolation(f"violation_count={len(violations)}: {violations[:5]}")
        return f"operation_count={sum(map(len, workload.history.values()))}, faults={dict(counts)}"


enter_mount_namespace()
run_reproduction(run_scenario, DURATION_S + 300)
