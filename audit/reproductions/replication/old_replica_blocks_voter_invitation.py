# test: pass
"""In a group of two voters, one older disk needs no operator.

Node 2 is replaced once, so its replicas get new IDs. The cluster then shrinks to nodes 2 and 4, and node 2 restarts on a
store from before its replacement. The control takes the copy after the replacement.
"""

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

RECOVERY_TIMEOUT_S = 25


async def run_scenario() -> str:
    async with open_cluster(3, shard_count=1) as (cluster, _):
        store, copy = cluster.get_node_directory(2) / "store", cluster.directory / "copy"
        await cluster.stop_node(2)
        shutil.copytree(store, copy)
        cluster.wipe_node(2)
        cluster.start_node(2)
        await require_healthy(cluster)
        if IS_CONTROL:
            await cluster.stop_node(2)
            shutil.rmtree(copy)
            shutil.copytree(store, copy)
            cluster.start_node(2)
        await cluster.add_node()
        await require_healthy(cluster)
        await cluster.query_json("cluster", "drain", 1)
        await cluster.query_json("cluster", "set-replicas", 2)
        await cluster.query_json("cluster", "drain", 3)
        for node in (1, 3):
            await cluster.query_json("cluster", "remove", node)
            await cluster.stop_node(node)
            cluster.nodes.remove(node)
        await require_healthy(cluster)
        await cluster.stop_node(2)
        shutil.rmtree(store)
        shutil.copytree(copy, store)
        cluster.start_node(2)
        log_event("node=2 has an older store")
        if await cluster.wait_until_healthy(RECOVERY_TIMEOUT_S):
            return "every group has recovered"
        await print_status(cluster)
        if not all(map(cluster.is_running, cluster.nodes)):
            raise RuntimeError("a node has exited")
        if shards := [entry["shard"] for entry in await cluster.list_shards() if not entry["leader"]]:
            raise PromiseViolation(f"shards={shards} have no leader after {RECOVERY_TIMEOUT_S} s, with one older disk")
        raise RuntimeError("every shard has a leader, but the cluster is not healthy")


run_reproduction(run_scenario)
