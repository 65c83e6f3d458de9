# test: pass
"""If all replicas of a shard are wiped, the shard waits, and `vouch` is refused for a replica whose log is incomplete.

In a group of two, node 2 loses its store and is created again. Node 1 loses its store before the snapshot has arrived.
Node 2 restarts, and the operator vouches for it, as docs/operations.md says for a disk that was not restored from a copy.
The control lets the snapshot finish first.
"""

import asyncio
import shutil

from harness import (
    IS_CONTROL,
    PromiseViolation,
    log_event,
    open_cluster,
    print_status,
    require_healthy,
    run_reproduction,
)
from ledger_workload import build_ledger

LEDGER_COUNT = 6


async def run_scenario() -> str:
    module, flags = build_ledger(), ["--log-truncation-mib", "2", "--snapshot-mib-per-s", "1"]
    async with open_cluster(2, flags, shard_count=1, replica_count=2) as (cluster, http):
        for index in range(LEDGER_COUNT):
            await cluster.query_json("deploy", f"ledger-{index}", module, "--shard", 1)
            path = f"components/ledger-{index}/call/append_operation"
            await http.send_expecting_success(path, {"id": "payment", "row_count": 120}, f"key-{index}")
        await asyncio.sleep(2)
        await cluster.stop_node(2)
        shutil.rmtree(cluster.get_node_directory(2) / "store")
        cluster.start_node(2)
        await asyncio.sleep(3)
        if IS_CONTROL:
            await require_healthy(cluster)
        for node in (1, 2):
            await cluster.stop_node(node)
        shutil.rmtree(cluster.get_node_directory(1) / "store")
        for node in (1, 2):
            cluster.start_node(node)
        await asyncio.sleep(3)
        await print_status(cluster)
        log_event(f"vouch for node=2: {await cluster.run_command('cluster', 'vouch', 2, '--accept-data-loss')}")
        await cluster.wait_until_healthy(20)
        await print_status(cluster)
        status, body = await http.send_once("components/ledger-0/call/read_state", {}, None, 5, 2)
        if status == 404:
            raise PromiseViolation(f"shard=1 has restarted empty, without a forced recovery: {body}")
        return f"shard=1 has not restarted empty: status={status} {body}"


run_reproduction(run_scenario)
