# test: pass
# test: pass --crash
"""An object in the result of a sessionless keyed HTTP call must be freed when its key expires, also after a disconnect.

The script first opens the session in which the nodes keep the keys, to shorten their retention from 24 hours to 3 s.
The control waits for each response. With `--crash` the node restarts after the disconnect, before the calls run.
"""

import asyncio
import sys

from support import IS_CONTROL, build_fixture, count_children, deploy_fixture, run_scenario, start_cluster
from vatwork import Client


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        component = await deploy_fixture(cluster, "bank")
        with Client(cluster.create_client_config()) as client:
            client.open_session(shard=1, key=f"http {component}", idle_timeout_s=3)
            await cluster.get_result("components/bank/call/record", {"tag": "first"}, key="first")
            await cluster.query_json("suspend", "bank")
            options = {"body": {"label": "escrow"}, "timeout_s": 30 if IS_CONTROL else 1}
            requests = asyncio.gather(
                *(
                    cluster.send_request("components/bank/call/create_child", key=f"order-{index}", **options)
                    for index in range(10)
                )
            )
            await asyncio.sleep(2)
            if "--crash" in sys.argv and not IS_CONTROL:
                await cluster.stop_node(1)
                cluster.start_node(1)
                assert await cluster.wait_until_healthy(30)
            await cluster.query_json("resume", "bank")
            print("statuses:", [status for status, _ in await requests])
            assert await count_children(cluster, "bank") == 10, "the calls did not run"
            count = await count_children(cluster, "bank", timeout_s=12)
            status, _ = await cluster.send_request("components/bank/results/order-0", method="GET")
            assert status == 404, "the keys have not expired"
        return [f"object_count={count} remain after their keys expired"] if count else []


build_fixture()
run_scenario(scenario)
