# test: pass
"""A keyed HTTP call must not need the shard of an earlier component of its name that never stored a key.

That shard's only node is stopped. The control leaves it running.
"""

import asyncio

from support import IS_CONTROL, run_scenario, start_cluster


async def scenario():
    async with start_cluster(3, shard_count=3, replica_count=1) as cluster:
        await asyncio.sleep(3)
        leaders = {shard: await cluster.get_leader(shard) for shard in range(4)}
        old_shard = next(shard for shard in (1, 2, 3) if leaders[shard] != leaders[0])
        new_shard = next(shard for shard in (1, 2, 3) if leaders[shard] != leaders[old_shard])
        await cluster.deploy_probe("bank", old_shard)
        await cluster.query_json("terminate", "bank")
        await cluster.deploy_probe("bank", new_shard)
        await asyncio.sleep(3)
        if not IS_CONTROL:
            await cluster.stop_node(leaders[old_shard])
        path, node = "components/bank/call/record", leaders[new_shard]
        await cluster.get_result(path, {"tag": "unkeyed"}, node=node)
        status, body = await cluster.send_request(path, {"tag": "keyed"}, key="invoice-17", node=node, timeout_s=20)
        return [f"the keyed call returned status={status}: {body}"] if status != 200 else []


run_scenario(scenario)
