# test: pass
"""A keyed HTTP request must run once if all of its attempts were sent before its name moved to another component.

The first attempt waits, on an open connection, in a node that is cut off from its peers. Another node answers the
repetition. The component is then terminated and its name deployed again. The control deploys after the partition.
"""

import asyncio

from support import IS_CONTROL, build_fixture, deploy_fixture, read_log, run_scenario, start_cluster

PATH = "components/contract/call/record"


async def scenario():
    async with start_cluster(shard_count=1, has_proxy=True) as cluster:
        await deploy_fixture(cluster, "contract")
        leaders = [await cluster.get_leader(shard) for shard in (0, 1)]
        follower = next(node for node in cluster.nodes if node not in leaders)
        keys = [f"order-{index}" for index in range(10)]
        # The node caches the name.
        await asyncio.gather(
            *(cluster.get_result(PATH, {"tag": "x"}, key=f"first-{key}", node=follower) for key in keys)
        )
        cluster.block_directions(pair for node in cluster.nodes for pair in ((node, follower), (follower, node)))
        await asyncio.sleep(0.2)
        options = {"node": follower, "timeout_s": 40}
        attempts = asyncio.gather(*(cluster.send_request(PATH, {"tag": key}, key=key, **options) for key in keys))
        await asyncio.sleep(1.5)
        for key in keys:
            await cluster.get_result(PATH, {"tag": key}, key=key, node=leaders[1])
        tags = [
            tag
            for tag, _ in await cluster.get_result("components/contract/call/read_log", {"start": 0}, node=leaders[1])
        ]
        assert tags[10:] == keys, tags
        await cluster.query_json("terminate", "contract")
        if not IS_CONTROL:
            await deploy_fixture(cluster, "contract")
        cluster.block_directions([])
        print("statuses of the first attempts:", [status for status, _ in await attempts])
        await asyncio.sleep(4)
        if IS_CONTROL:
            await deploy_fixture(cluster, "contract")
        log = await read_log(cluster, "contract")
        return [f"answered requests ran again on the new component: {log}"] if log else []


build_fixture()
run_scenario(scenario)
