# test: pass
"""A shard must keep serving when a session ends that has many recently expired idempotency keys.

An HTTP session makes `KEY_COUNT` keyed calls and becomes idle. No fault is injected. The control makes fewer calls.
"""

import asyncio

from support import IS_CONTROL, run_scenario, start_cluster

RETENTION_S = 4
KEY_COUNT = 100 if IS_CONTROL else 300


async def scenario():
    async with start_cluster(shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        session = await cluster.open_http_session(idle_timeout_s=RETENTION_S)
        root = f"{session}/references/{await cluster.import_root(session, 'ledger')}"
        for index in range(KEY_COUNT):
            await cluster.get_result(f"{root}/call/record", {"tag": "payment"}, key=f"invoice-{index}")
        await asyncio.sleep(3 * RETENTION_S)
        if crashes := cluster.list_crashes():
            return crashes
        status, body = await cluster.send_request("components/ledger/call/echo", {"value": 1}, timeout_s=10)
        return [] if status == 200 else [f"a later call got {status=}: {body}"]


run_scenario(scenario)
