# test: pass
"""An HTTP session must expire after `idle_timeout_s` once the caller of its only waiting request has disconnected.

The session holds one object, and its monitor request disconnects after 1 s. The control sends no monitor request.
`--long` waits beyond the node's refetch interval of 5 minutes and the kernel's waiting timeout of 10 minutes.
"""

import asyncio
import sys

from support import IS_CONTROL, count_children, run_scenario, start_cluster

IDLE_TIMEOUT_S = 3
WAIT_S = 960 if "--long" in sys.argv else 20


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)
        session = await cluster.open_http_session(idle_timeout_s=IDLE_TIMEOUT_S)
        root = f"{session}/references/{await cluster.import_root(session, 'bank')}"
        await cluster.get_result(f"{root}/call/create_child")
        if not IS_CONTROL:
            status, body = await cluster.send_request(f"{root}/monitor", timeout_s=1)
            assert status == 0, body
        await asyncio.sleep(WAIT_S)
        if await count_children(cluster, "bank") == 0:
            return []
        sessions = await cluster.query_json("session", "list")
        return [f"wait_s={WAIT_S} after the disconnection the session still holds its object: {sessions}"]


run_scenario(scenario, WAIT_S + 120)
