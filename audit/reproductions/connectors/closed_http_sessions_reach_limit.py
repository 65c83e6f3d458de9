# test: manual
"""A client that closes each HTTP session after one keyed call must still be able to open sessions and make calls.

All settings are the defaults, and at most 64 sessions are open at a time. The control omits the call's key.
"""

import asyncio

from support import IS_CONTROL, run_scenario, start_cluster

SESSION_COUNT = 66_000
WORKER_COUNT = 64


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)
        indexes = iter(range(SESSION_COUNT))

        async def run_worker() -> str | None:
            for index in indexes:
                status, body = await cluster.send_request("sessions", {})
                if status != 200:
                    assert status == 400, body
                    return f"opening session index={index} returned {body}"
                session = f"sessions/{body['session']}"
                path = f"{session}/references/{await cluster.import_root(session, 'bank')}/call/echo"
                await cluster.get_result(path, {"value": 1}, key=None if IS_CONTROL else "invoice")
                await cluster.get_result(session, method="DELETE")
            return None

        refusals = [text for text in await asyncio.gather(*(run_worker() for _ in range(WORKER_COUNT))) if text]
        status, body = await cluster.send_request("components/bank/call/echo", {"value": 1})
        return refusals[:1] + ([f"a sessionless call returned status={status}: {body}"] if status != 200 else [])


run_scenario(scenario, timeout_s=290)
