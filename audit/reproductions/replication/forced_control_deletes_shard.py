# test: pass
"""`force-recover` of the control group loses only the control group's own commits.

A cluster grows from one node to five. One control replica is down for a few seconds, in which a shard is added, and the
other two are then lost. The added shard keeps its majority. The survivor restarts, receives the newest map from its
peers, and is forced. The added shard must keep its data through later changes of the map.
The control founds the cluster with five nodes.
"""

import asyncio

from harness import (
    COUNTER_MODULE,
    IS_CONTROL,
    PromiseViolation,
    log_event,
    open_cluster,
    print_status,
    require_healthy,
    run_reproduction,
)

NODE_COUNT = 5
MAP_CHANGE_COUNT = 10


async def run_scenario() -> str:
    async with open_cluster(NODE_COUNT if IS_CONTROL else 1, shard_count=2) as (cluster, _):
        while len(cluster.nodes) < NODE_COUNT:
            await cluster.add_node()
        await asyncio.sleep(5)
        await require_healthy(cluster)
        *lost_nodes, survivor = (await cluster.get_shard_status(0))["replicas"]
        await cluster.stop_node(survivor)
        await asyncio.sleep(3)
        for _ in range(6):
            [shard] = (await cluster.query_json("cluster", "add-shard"))["shards"]
            if len(holders := set((await cluster.get_shard_status(shard))["replicas"]) - set(lost_nodes)) >= 2:
                break
        else:
            raise RuntimeError(f"no added shard has a majority outside lost_nodes={lost_nodes}")
        component = (await cluster.query_json("deploy", "counter", COUNTER_MODULE, "--shard", shard))["component"]

        for node in lost_nodes:
            await cluster.stop_node(node)
        cluster.start_node(survivor)
        await asyncio.sleep(4)
        total = (await cluster.run_command("call", component, "increment", '{"amount": 100}')).parse_json()
        log_event(f"without lost_nodes={lost_nodes}, shard={shard} on nodes={holders} acknowledged total={total}")
        await cluster.query_json("cluster", "force-recover", 0, survivor, "--accept-data-loss")
        await cluster.get_shard_status(0)
        for index in range(MAP_CHANGE_COUNT):  # Joins and replica moves change the map in the same way.
            await cluster.query_json("token", "create", f"viewer-{index}", "--viewer")
        await asyncio.sleep(5)

        await print_status(cluster)
        remaining_holders = [
            entry["node"]
            for entry in (await cluster.get_status())["nodes"]
            if entry["status"] and any(replica["shard"] == shard for replica in entry["status"]["replicas"])
        ]
        result = await cluster.run_command("call", component, "get", "--timeout", 15)
        if result.stdout.strip() != str(total):
            raise PromiseViolation(
                f"shard={shard} was not forced and had a majority, but now has replicas on nodes={remaining_holders}; "
                f"its counter of {total} answers {result.stdout.strip() or result.stderr!r}"
            )
        return f"shard={shard} kept its data"


run_reproduction(run_scenario)
