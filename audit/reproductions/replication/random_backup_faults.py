# test: manual process 1 60
"""Backups and restores under one kind of fault, checked against the clients' history.

Arguments: FAULT SEED DURATION_S. FAULT is `partition`, `process`, `loss` of peer packets, or `disk`, which needs root.
Backups alternate between an operator token and a backup token. The control injects no fault.
"""

import asyncio
import contextlib
import itertools
import random
import sys
import time
from collections.abc import AsyncIterator
from pathlib import Path

from harness import IS_CONTROL, PromiseViolation, log_event, open_cluster, require_healthy, run_reproduction
from ledger_workload import LedgerWorkload, build_ledger
from loop_disks import LoopDiskCluster, enter_mount_namespace

from audit.cluster import Cluster
from audit.http_client import HttpClient

FAULT, SEED, DURATION_S = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
CLUSTER_TYPE = LoopDiskCluster if FAULT == "disk" else Cluster
GENERATOR = random.Random(SEED)
RESTORE_COUNT = 4


async def inject_fault(cluster: Cluster) -> None:
    node, other_node = GENERATOR.sample(cluster.nodes, 2)
    duration_s = GENERATOR.choice([0.3, 1, 3, 8])
    if FAULT == "partition":
        outbound = [(node, peer) for peer in cluster.nodes]
        inbound = [(peer, node) for peer in cluster.nodes]
        link = [(node, other_node), (other_node, node)]
        cluster.block_directions(GENERATOR.choice([outbound, inbound, outbound + inbound, link, link[:1]]))
        await asyncio.sleep(duration_s)
        cluster.block_directions([])
    elif FAULT == "loss":
        for _ in range(20):
            directions = itertools.permutations(cluster.nodes, 2)
            cluster.block_directions([direction for direction in directions if GENERATOR.random() < 0.15])
            await asyncio.sleep(GENERATOR.uniform(0.01, 0.1))
            cluster.block_directions([])
            await asyncio.sleep(GENERATOR.uniform(0.01, 0.2))
    elif GENERATOR.random() < 0.5:
        (cluster.freeze_disk if FAULT == "disk" else cluster.pause_node)(node)
        await asyncio.sleep(duration_s)
        (cluster.thaw_disk if FAULT == "disk" else cluster.resume_node)(node)
    else:
        failed_nodes = cluster.nodes if GENERATOR.random() < 0.3 else [node]
        for failed_node in failed_nodes if FAULT == "disk" else []:
            cluster.fail_disk(failed_node)
        await asyncio.gather(*map(cluster.stop_node, failed_nodes))
        await asyncio.sleep(min(duration_s, 1) if len(failed_nodes) > 1 else duration_s)
        for failed_node in failed_nodes:
            if FAULT == "disk":
                cluster.remount_disk(failed_node)
            cluster.start_node(failed_node)


@contextlib.asynccontextmanager
async def inject_faults(cluster: Cluster) -> AsyncIterator[None]:
    is_stopping = IS_CONTROL

    async def run_faults() -> None:
        while not is_stopping:
            await asyncio.sleep(GENERATOR.random() ** 2)
            await inject_fault(cluster)

    task = asyncio.create_task(run_faults())
    try:
        yield
    finally:
        is_stopping = True
        await task


async def read_list(http: HttpClient, name: str, method: str) -> list:
    items: list = []
    while page := await http.call_method(name, method, start=len(items), limit=2000):
        items += page
    return items


async def take_backups(cluster: Cluster) -> list[tuple[Path, float]]:
    backup_config = cluster.directory / "backup.toml"
    token = (await cluster.query_json("token", "create", "nightly", "--backup"))["token"]
    backup_config.write_text(cluster.config_path.read_text().replace(cluster.token, token))
    archives, deadline, index = [], time.monotonic() + DURATION_S, 0
    async with inject_faults(cluster):
        while (start_s := time.monotonic()) < deadline:
            index += 1
            path, config = cluster.directory / f"{index}.backup", (cluster.config_path, backup_config)[index % 2]
            result = await cluster.run_command("backup", path, "--config", config, "--rate", 1)
            log_event(
                f"backup {index} with {config.name}: exit_code={result.exit_code} after "
                f"{time.monotonic() - start_s:.1f} s; {len(result.stderr.splitlines())} lines: {result.stderr[-150:]!r}"
            )
            if path.exists() != (result.exit_code == 0):
                raise PromiseViolation(f"exit_code={result.exit_code}, but the file exists: {path.exists()}")
            if result.exit_code == 0:
                if (recount := await cluster.run_command("recount", path)).exit_code != 0:
                    raise PromiseViolation(f"recount failed: {recount}")
                archives.append((path, start_s))
    return archives


async def check_archive(path: Path, start_s: float, history: dict, final_logs: dict) -> None:
    options = {"shard_count": GENERATOR.choice([1, 2, 7]), "has_proxy": FAULT in ("partition", "loss")}
    async with open_cluster(GENERATOR.choice([3, 4]), (), CLUSTER_TYPE, **options) as (cluster, http):
        async with inject_faults(cluster):
            for attempt in range(8):
                try:
                    timeout_s = GENERATOR.uniform(0.05, 0.6) if attempt < 4 else 200
                    result = await asyncio.wait_for(cluster.run_command("restore", path), timeout_s)
                except TimeoutError:
                    continue
                log_event(f"restore of {path.name}, attempt={attempt}: exit_code={result.exit_code} {result.stderr}")
                if result.exit_code == 0 or "cluster is in use" in result.stderr:
                    break
        await require_healthy(cluster)
        included, omitted = [], []
        for name, final_log in final_logs.items():
            log = await read_list(http, name, "list_operations")
            if log != final_log[: len(log)]:
                raise PromiseViolation(f"the log of {name} is not a prefix of the original one")
            for operation in filter(lambda operation: operation["id"], history[name]):
                (included if operation["response"]["result"] < len(log) else omitted).append(operation)
        latest_start_s = max([start_s, *(operation["start_s"] for operation in included)])
        if missing := [operation for operation in omitted if operation["end_s"] < latest_start_s]:
            raise PromiseViolation(f"{path.name} lacks {missing[:3]}; start_s={start_s}, {latest_start_s=}")
        names = list(final_logs)
        await asyncio.sleep(2)
        for name, peer in zip(names, names[1:] + names[:1], strict=True):
            length, is_intact = await http.call_method(name, "read_state")
            if not is_intact or await read_list(http, peer, "list_received_indexes") != list(range(length)):
                raise PromiseViolation(f"{name} has damaged rows, or its messages did not arrive once and in order")
        if (recount := await cluster.run_command("recount")).exit_code != 0:
            raise PromiseViolation(f"recount of the restored cluster failed: {recount}")
        log_event(f"{path.name} is consistent, with {len(included)} operations and without {len(omitted)}")


async def run_scenario() -> str:
    module = build_ledger()
    async with open_cluster(5, (), CLUSTER_TYPE, shard_count=5, has_proxy=FAULT in ("partition", "loss")) as (
        cluster,
        http,
    ):
        workload = LedgerWorkload(cluster, http, SEED, 0.005)
        await workload.start_clients(module)
        archives = await take_backups(cluster)
        await require_healthy(cluster)
        if not await workload.stop_clients(60):
            raise PromiseViolation("a call was not answered after the faults ended")
        if violations := await workload.find_violations():
            raise PromiseViolation(str(violations[:3]))
        final_logs = {name: await read_list(http, name, "list_operations") for name in workload.history}
        await asyncio.gather(*map(cluster.stop_node, cluster.nodes))
        if not archives:
            raise RuntimeError("no backup succeeded")
        for path, start_s in GENERATOR.sample(archives, min(RESTORE_COUNT, len(archives))):
            await check_archive(path, start_s, workload.history, final_logs)
        return f"{len(archives)} archives passed recount, and the restored ones are consistent"


if FAULT == "disk":
    enter_mount_namespace()
run_reproduction(run_scenario, DURATION_S + 900)
