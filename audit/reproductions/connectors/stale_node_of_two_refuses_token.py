# test: pass
"""A connected client with a valid token must survive an outage of a cluster of two nodes.

Node 2 is down while the token is created. Then node 1 stops, node 2 starts, and node 1 follows after 8 s.
The control creates the token 12 s before node 2 stops.
"""

import asyncio

from support import IS_CONTROL, create_token, run_scenario, start_cluster
from vatwork import Client, errors


async def scenario():
    async with start_cluster(2, shard_count=1, replica_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)
        assert [await cluster.get_leader(shard) for shard in (0, 1)] == [1, 1]
        token = await create_token(cluster, "application", "--root", "bank") if IS_CONTROL else None
        await asyncio.sleep(12 if IS_CONTROL else 0)
        await cluster.stop_node(2)
        token = token or await create_token(cluster, "application", "--root", "bank")
        bank = Client(token["config"], timeout_s=40).open_session(sheds_load=False).import_name("bank")
        await cluster.stop_node(1)
        cluster.start_node(2)
        await asyncio.sleep(8)
        cluster.start_node(1)
        assert await cluster.wait_until_healthy(60)
        await cluster.get_result("components/bank/call/record", {"tag": "http"}, token=token["token"])
        try:
            bank.call("record", tag="python")
        except errors.UnauthenticatedError as error:
            return [f"the Python client failed permanently with {error!r}"]
        return []


run_scenario(scenario)
