# test: pass
"""An HTTP open that waits in a paused node must not undo a later `session close`.

The caller repeats the open through the leader, and an operator closes that session before the node resumes. The
control resumes the node before the close.
"""

import asyncio

from support import IS_CONTROL, run_scenario, start_cluster


async def scenario():
    async with start_cluster(shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        leaders = [await cluster.get_leader(shard) for shard in (0, 1)]
        gateway = next(node for node in cluster.nodes if node not in leaders)
        await cluster.get_result("components/ledger/generation", method="GET", node=gateway)
        cluster.pause_node(gateway)
        await asyncio.sleep(0.1)
        delayed_open = asyncio.create_task(cluster.send_request("sessions", {}, key="desk", node=gateway))
        await asyncio.sleep(1)
        session = (await cluster.get_result("sessions", {}, key="desk", node=leaders[1]))["session"]
        root_name = await cluster.import_root(f"sessions/{session}", "ledger", node=leaders[1])
        root = f"sessions/{session}/references/{root_name}"
        await cluster.get_result(f"{root}/call/record", {"tag": "payment"}, key="invoice-17", node=leaders[1])
        if IS_CONTROL:
            cluster.resume_node(gateway)
            await delayed_open
        await cluster.query_json("session", "close", session)
        cluster.resume_node(gateway)
        await delayed_open
        rows = [row for row in await cluster.query_json("session", "list") if row["key"].endswith("desk")]
        return [f"closed {session=} is open again as {row}" for row in rows if row["session"] != session]


run_scenario(scenario)
