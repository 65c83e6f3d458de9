# test: pass
"""An HTTP call with a new idempotency key must wait through an outage, which does not count toward its retention.

Both other nodes are down for longer than `idle_timeout_s`. The control has a timeout that outlasts the outage.
"""

import asyncio

from support import IS_CONTROL, run_scenario, start_cluster

IDLE_TIMEOUT_S = 60 if IS_CONTROL else 6
OUTAGE_S = 8


async def scenario():
    async with start_cluster(shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        leader = await cluster.get_leader(1)
        gateway, follower = (node for node in cluster.nodes if node != leader)
        await cluster.get_result("components/ledger/generation", method="GET", node=gateway)
        session = await cluster.open_http_session(idle_timeout_s=IDLE_TIMEOUT_S)
        root = f"{session}/references/{await cluster.import_root(session, 'ledger')}"
        for node in (leader, follower):
            await cluster.stop_node(node)
        request = asyncio.create_task(
            cluster.send_request(f"{root}/call/record", {"tag": "payment"}, key="invoice-17", node=gateway)
        )
        await asyncio.sleep(OUTAGE_S)
        for node in (leader, follower):
            cluster.start_node(node)
        status, body = await request
        await cluster.get_result(f"{root}/call/echo", {"value": 1}, node=gateway)
        log = await cluster.read_log("ledger")
        return [] if status == 200 else [f"the session is live, but the call got {status=}: {body}, and {log=}"]


run_scenario(scenario)
