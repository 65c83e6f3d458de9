# test: pass
"""`vouch` only ends the wait for missing answers: a newer log on a reachable node still counts.

A cluster grows from one node to three, and loses power. Node 3 stays down, node 2 restarts intact, and node 1 restarts on
a copy of its directory from before the growth. The operator vouches for node 1, which is connected to node 2.
The control restores only `store/` from the same copy.
"""

import asyncio
import shutil

from harness import (
    IS_CONTROL,
    PromiseViolation,
    deploy_counter,
    log_event,
    open_cluster,
    print_status,
    require_healthy,
    run_reproduction,
    wait_until,
)


async def run_scenario() -> str:
    async with open_cluster(1, shard_count=1) as (cluster, http):
        await deploy_counter(cluster, "counter", 1)
        await http.call_method("counter", "increment", amount=1)
        await cluster.stop_node(1)
        copy = shutil.copytree(cluster.get_node_directory(1), cluster.directory / "copy")
        cluster.start_node(1)
        await cluster.add_node()
        await cluster.add_node()

        async def has_grown() -> bool:
            return all(len(shard["replicas"]) == 3 for shard in await cluster.list_shards())

        await require_healthy(cluster)
        if not await wait_until(has_grown, 30):
            raise RuntimeError("the groups did not grow to three replicas")
        await require_healthy(cluster)
        if await http.call_method("counter", "increment", amount=10) != 11:
            raise RuntimeError("an increment ran twice")
        await asyncio.sleep(1)
        for node in cluster.nodes:
            await cluster.stop_node(node)
        if IS_CONTROL:
            shutil.rmtree(cluster.get_node_directory(1) / "store")
            shutil.copytree(copy / "store", cluster.get_node_directory(1) / "store")
        else:
            cluster.restore_disk(1, copy)
        cluster.start_node(1)
        cluster.start_node(2)
        await asyncio.sleep(5)
        await print_status(cluster)
        log_event(f"vouch for node=1: {await cluster.run_command('cluster', 'vouch', 1, '--accept-data-loss')}")
        await asyncio.sleep(2)
        answer = await http.send_once("components/counter/call/increment", {"amount": 100}, "last", 5, 1)
        log_event(f"increment of 100 at node=1: {answer}")
        cluster.start_node(3)
        is_healthy = await cluster.wait_until_healthy(15)
        await print_status(cluster)
        totals = {node: await http.send_once("components/counter/call/get", {}, None, 3, node) for node in (1, 2, 3)}
        if answer[0] == 200 and answer[1]["result"] != 111:
            raise PromiseViolation(
                f"after acknowledged increments of 1 and 10, node=1 answered one of 100 with {answer} although it was "
                f"connected to node=2; with all nodes up: is_healthy={is_healthy} totals={totals}"
            )
        return f"node=1 did not serve its old log; totals={totals}"


run_reproduction(run_scenario, 120)
