# test: pass
"""After `force-recover` of the control group, its map supersedes those that the nodes have cached.

A cluster grows from one node to five. One control replica is down while a shard is added and tokens change, and the other
two are then lost. The survivor restarts, receives the newest map from its peers, and is forced.
The control founds the cluster with five nodes.
"""

import asyncio

from harness import (
    IS_CONTROL,
    PromiseViolation,
    deploy_counter,
    log_event,
    open_cluster,
    print_status,
    require_healthy,
    run_reproduction,
)

from audit.http_client import HttpClient

NODE_COUNT = 5
NODE_FLAGS = ("--replacement-timeout-s", "600")


async def run_scenario() -> str:
    async with open_cluster(NODE_COUNT if IS_CONTROL else 1, NODE_FLAGS, shard_count=2) as (cluster, _):
        while len(cluster.nodes) < NODE_COUNT:
            await cluster.add_node()
        await asyncio.sleep(5)
        await require_healthy(cluster)
        await deploy_counter(cluster, "counter", 1)
        token = await cluster.query_json("token", "create", "leaked", "--operator")
        *lost_nodes, survivor = (await cluster.get_shard_status(0))["replicas"]
        await cluster.stop_node(survivor)
        await asyncio.sleep(3)
        for index in range(20):
            await cluster.query_json("token", "create", f"viewer-{index}", "--viewer")
        added_shards = (await cluster.query_json("cluster", "add-shard"))["shards"]
        await asyncio.sleep(1)
        for node in lost_nodes:
            await cluster.stop_node(node)
        cluster.start_node(survivor)
        await asyncio.sleep(4)
        await cluster.query_json("cluster", "force-recover", 0, survivor, "--accept-data-loss")
        await cluster.get_shard_status(0)
        log_event(f"forced survivor={survivor} without lost_nodes={lost_nodes}; added_shards={added_shards}")

        revocation = await cluster.run_command("token", "revoke", token["id"], "--timeout", 20)
        log_event(f"token revoke: {revocation}")
        await asyncio.sleep(10)
        client = HttpClient(cluster, token["token"])
        try:
            accepting_nodes = []
            for node in cluster.list_reachable_nodes():
                status, response = await client.send_once("components/absent/call/get", {}, None, 5, node)
                log_event(f"revoked token at node={node}: status={status} {response}")
                accepting_nodes += [node] * (status == 404)
        finally:
            await client.close()
        addition = await cluster.run_command("cluster", "add-shard", "--json", "--timeout", 20)
        log_event(f"add-shard: {addition}")
        await print_status(cluster)
        if accepting_nodes:
            raise PromiseViolation(
                f"nodes={accepting_nodes} accept an operator token after its revocation (exit_code={revocation.exit_code}); "
                f"add-shard has exit_code={addition.exit_code}"
            )
        return "every node follows the forced control group's map"


run_reproduction(run_scenario)
