# test: pass
# test: pass --add-shard
"""A forced shard stays unavailable if it lacks a commit that another shard has seen, and loses no later message.

The survivor is down while a shard is added and receives messages from shard 1. The cluster then loses power, and the other
two replicas of shards 0 and 1 are lost. The added shard keeps its majority, on nodes that start only after the operator has
forced shards 0 and 1. The control starts those nodes before the forced recovery.
With `--add-shard`, the lost machines are replaced and a shard is added before those nodes start.
"""

import asyncio
import json
import sys
from typing import Any

from harness import (
    IS_CONTROL,
    PromiseViolation,
    log_event,
    open_cluster,
    print_status,
    run_reproduction,
    wait_until,
)
from ledger_workload import build_ledger

from audit.cluster import Cluster

EARLY_COUNT, LATE_COUNT = 10, 15
IS_SHARD_ADDED = "--add-shard" in sys.argv


async def call_component(cluster: Cluster, component: str, method: str, **arguments: object) -> Any:
    return await cluster.query_json("call", component, method, json.dumps(arguments), "--timeout", 15)


async def run_scenario() -> str:
    module = build_ledger()
    async with open_cluster(3, shard_count=1) as (cluster, _):
        await cluster.query_json("deploy", "sender", module, "--shard", 1)
        await asyncio.sleep(1)
        await cluster.stop_node(3)
        late_nodes = [await cluster.add_node(), await cluster.add_node()]

        async def have_nodes_joined() -> bool:
            return len((await cluster.get_status())["nodes"]) == 5

        await wait_until(have_nodes_joined, 20)
        [shard] = (await cluster.query_json("cluster", "add-shard"))["shards"]
        if not set(late_nodes) <= set((await cluster.get_shard_status(shard))["replicas"]):
            raise RuntimeError(f"shard={shard} has no majority on late_nodes={late_nodes}")
        receiver = (await cluster.query_json("deploy", "receiver", module, "--shard", shard))["component"]
        await call_component(cluster, "sender", "set_peer", peer={"$ref": f"root:{receiver}"})
        for index in range(EARLY_COUNT):
            await call_component(cluster, "sender", "append_operation", id=f"early-{index}", row_count=0)
        await asyncio.sleep(1)
        for node in (1, 2, *late_nodes):
            await cluster.stop_node(node)

        for node in (3, *late_nodes) if IS_CONTROL else (3,):
            cluster.start_node(node)
        await asyncio.sleep(4)
        await print_status(cluster)
        for forced_shard in (0, 1):
            await cluster.query_json("cluster", "force-recover", forced_shard, 3, "--accept-data-loss")
        for node in (1, 2):
            cluster.wipe_node(node)
            cluster.start_node(node)
        await cluster.wait_until_healthy(8)
        if IS_SHARD_ADDED:
            log_event(f"add-shard: {await cluster.query_json('cluster', 'add-shard')}")
        for node in () if IS_CONTROL else late_nodes:
            cluster.start_node(node)
        await asyncio.sleep(8)
        await print_status(cluster)

        result = await cluster.run_command("call", receiver, "read_state", "--timeout", 10)
        if "does not exist" in result.stderr:
            raise PromiseViolation(f"shard={shard} had an intact majority and was not forced: {result.stderr}")
        if IS_SHARD_ADDED:
            return f"shard={shard} kept its component: {result.parse_json()}"
        arguments = json.dumps({"peer": {"$ref": f"root:{receiver}"}})
        result = await cluster.run_command("call", "sender", "set_peer", arguments, "--timeout", 10)
        if "lacks commits" in result.stderr:
            return f"shard=1 does not serve: {result.stderr}"
        result.parse_json()
        for index in range(LATE_COUNT):
            await call_component(cluster, "sender", "append_operation", id=f"late-{index}", row_count=0)

        async def list_received_indexes() -> list[int]:
            return await call_component(cluster, receiver, "list_received_indexes", start=0, limit=100)

        async def have_messages_arrived() -> bool:
            return len(await list_received_indexes()) == EARLY_COUNT + LATE_COUNT

        if not await wait_until(have_messages_arrived, 8):
            await print_status(cluster)
            raise PromiseViolation(
                f"some of the late_count={LATE_COUNT} messages that were committed after the recovery never arrived; "
                f"received_indexes={await list_received_indexes()}"
            )
        return "every later message arrived"


run_reproduction(run_scenario, 120)
