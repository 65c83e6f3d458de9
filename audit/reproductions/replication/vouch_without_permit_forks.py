# test: pass
"""Reinstalled founders form no second cluster, even if an operator vouches for them.

All three nodes stop. Nodes 2 and 3 are installed again from copies of their first directories, and node 1, which has the
data, stays down. The operator vouches for both. The control leaves that out.
"""

import asyncio

from harness import (
    IS_CONTROL,
    PromiseViolation,
    deploy_counter,
    log_event,
    open_cluster,
    print_status,
    run_reproduction,
    wait_until,
)

REINSTALLED_NODES = (2, 3)


async def run_scenario() -> str:
    async with open_cluster(3, shard_count=1) as (cluster, http):
        await deploy_counter(cluster, "counter", 1)
        for node in cluster.nodes:
            await cluster.stop_node(node)
        for node in REINSTALLED_NODES:
            cluster.wipe_node(node)
            cluster.start_node(node)

        async def are_nodes_waiting() -> bool:
            return (await cluster.run_command("cluster", "status")).stdout.count("to confirm") >= 2

        if not await wait_until(are_nodes_waiting, 30):
            await print_status(cluster)
            raise RuntimeError("the reinstalled nodes do not wait for node=1")
        for node in () if IS_CONTROL else REINSTALLED_NODES:
            result = await cluster.run_command("cluster", "vouch", node, "--accept-data-loss")
            log_event(f"vouch for node={node}: {result}")
        await asyncio.sleep(14)
        status, body = await http.send_once("components/counter/call/get", {}, None, 3, 2)
        if status == 404:
            raise PromiseViolation(f"nodes={REINSTALLED_NODES} have formed a second, empty cluster: {body}")
        return f"no second cluster: status={status} {body}"


run_reproduction(run_scenario)
