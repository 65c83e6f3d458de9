# test: pass
"""A replacement machine needs only the original `node-N/` directory.

The founders are retired one after another. Node 4, the first that was added, then loses its disk, and is replaced at the
same address after its replicas have moved. The control keeps one founder in the cluster.
"""

from harness import (
    IS_CONTROL,
    PromiseViolation,
    log_event,
    open_cluster,
    print_status,
    require_healthy,
    run_reproduction,
)

JOIN_TIMEOUT_S = 45


async def run_scenario() -> str:
    async with open_cluster(3, shard_count=3) as (cluster, _):
        for founder in (1, 2, 3):
            await cluster.add_node()
            await require_healthy(cluster)
            if founder != 3 or not IS_CONTROL:
                await cluster.query_json("cluster", "drain", founder)
                await cluster.query_json("cluster", "remove", founder)
                await cluster.stop_node(founder)
                cluster.nodes.remove(founder)
        await cluster.add_node()
        await require_healthy(cluster)
        await cluster.stop_node(4)
        log_event(f"the cluster has nodes={cluster.nodes}; node=4 has lost its disk")
        await require_healthy(cluster)
        # A replacement gets whatever later commands have changed in the node's configuration.
        for original in (cluster.directory / "original-4").iterdir():
            original.write_bytes((cluster.get_node_directory(4) / original.name).read_bytes())
        cluster.wipe_node(4)
        cluster.start_node(4)
        has_joined = await cluster.wait_until_healthy(JOIN_TIMEOUT_S)
        await print_status(cluster)
        log_event(f"last log record of node=4: {cluster.get_log_path(4).read_text().splitlines()[-1]}")
        if not cluster.is_running(4):
            raise RuntimeError("node=4 has exited")
        if not has_joined:
            raise PromiseViolation(f"node=4 runs at its address in the map, but has not rejoined in {JOIN_TIMEOUT_S} s")
        return "node=4 has rejoined"


run_reproduction(run_scenario)
