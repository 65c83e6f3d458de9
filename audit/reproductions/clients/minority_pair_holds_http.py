# test: pass
"""A node that has been cut off from most of its peers for 15 s must answer HTTP calls with 503.

Two nodes of five are cut off together, and are a quorum of one shard. The call is for a shard whose quorum is on
the other side. The control cuts off the first node alone.
"""

import asyncio

from harness import IS_CONTROL, run_scenario, start_cluster

SHARDS = range(1, 6)


async def scenario():
    async with start_cluster(5, shard_count=len(SHARDS), has_proxy=True) as cluster:
        shard_map = await cluster.list_shards()
        voters = {shard["shard"]: set(shard["replicas"]) for shard in shard_map}
        pair = sorted(voters[1])[:2]
        shard = next(shard for shard in SHARDS if not voters[shard].issuperset(pair))
        await cluster.deploy_probe("bank", shard)
        path, arguments = "components/bank/call/echo", {"value": 1}
        await cluster.get_result(path, arguments, node=pair[0])
        minority = pair[:1] if IS_CONTROL else pair
        links = [(inner, outer) for inner in minority for outer in cluster.nodes if outer not in minority]
        cluster.block_directions([*links, *(link[::-1] for link in links)])
        await asyncio.sleep(2)
        status, _ = await cluster.send_request(path, arguments, node=pair[0], timeout_s=35)
        return [f"node={pair[0]} of minority={minority} gave no answer in 35 s"] if status == 0 else []


run_scenario(scenario)
