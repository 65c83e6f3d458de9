# test: pass requires=root
"""A restart has no downtime while every node is ready and every shard is healthy.

It needs root. The disk of node 3 completes no write for 30 s under load. If `cluster status` still permits it, node 2 is
then stopped for a routine restart. The control leaves the disk alone.
"""

import asyncio
import signal
import time

from harness import (
    IS_CONTROL,
    PromiseViolation,
    deploy_counter,
    log_event,
    open_cluster,
    print_status,
    run_reproduction,
)
from loop_disks import LoopDiskCluster, enter_mount_namespace

STALL_DURATION_S = 30
CALL_TIMEOUT_S = 20


async def run_scenario() -> str:
    async with open_cluster(3, (), LoopDiskCluster, shard_count=1) as (cluster, http):
        await deploy_counter(cluster, "counter", 1)
        if not IS_CONTROL:
            cluster.freeze_disk(3)
        deadline = time.monotonic() + STALL_DURATION_S
        while time.monotonic() < deadline:
            await http.call_method("counter", "increment", amount=1)
            await asyncio.sleep(0.02)
        status = await cluster.get_status()
        await print_status(cluster)
        lag_entry_count = status["shards"][1]["lag_entry_counts"]["3"]
        if status["health"] != "healthy" or status["warnings"] or any(n["state"] != "ready" for n in status["nodes"]):
            return "the status warns against a restart"
        await cluster.stop_node(2, signal.SIGTERM)
        answer = await http.send_once("components/counter/call/increment", {"amount": 1}, None, CALL_TIMEOUT_S, 1)
        log_event(f"call while node=2 is stopped: {answer}")
        if answer[0] != 200:
            raise PromiseViolation(
                f"the status was healthy, with lag_entry_count={lag_entry_count} for a replica that had synced nothing for "
                f"{STALL_DURATION_S} s; stopping node=2 then left a call unanswered for {CALL_TIMEOUT_S} s"
            )
        return "the shard served without node=2"


enter_mount_namespace()
run_reproduction(run_scenario)
