# test: pass
# test: pass --one-spare
"""A dead node's replicas move to a spare node that the leader can reach.

A follower is killed while the link between its leader and one of three spare nodes is down. The control cuts the link
between that spare node and the killed follower. With `--one-spare`, another leader must complete the move.
"""

import asyncio
import sys

from harness import IS_CONTROL, PromiseViolation, open_cluster, print_status, run_reproduction, wait_until

TIMEOUT_S = 90


async def run_scenario() -> str:
    has_one_spare = "--one-spare" in sys.argv
    node_count, shard_count = (4, 1) if has_one_spare else (6, 18)
    async with open_cluster(node_count, shard_count=shard_count, has_proxy=True) as (cluster, _):

        async def list_unhealthy_shards() -> list[int]:
            return [entry["shard"] for entry in await cluster.list_shards() if entry["health"] != "healthy"]

        async def is_healthy() -> bool:
            return not await list_unhealthy_shards()

        await asyncio.sleep(3)
        leader, killed_node, spare_node = (1, 3, 4) if has_one_spare else (2, 3, 5)
        node = killed_node if IS_CONTROL else leader
        cluster.block_directions([(node, spare_node), (spare_node, node)])
        await cluster.stop_node(killed_node)
        await asyncio.sleep(5)
        has_recovered = await wait_until(is_healthy, TIMEOUT_S)
        await print_status(cluster)
        if not has_recovered:
            raise PromiseViolation(f"shards={await list_unhealthy_shards()} lack a replica after {TIMEOUT_S} s")
        return "the replicas moved"


run_reproduction(run_scenario)
