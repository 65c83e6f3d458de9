# test: pass
"""Sessionless HTTP calls that time out during a shard's outage must not each leave a session in that shard.

The node has not cached the component, as after its restart or 4 idle minutes. With `--limit` there are enough calls to
reach the client's limit of 65,536 sessions, and the verdict is that of a call 20 s after the shard has returned.
The control calls the component once before the outage.
"""

import asyncio
import sys
from collections import Counter

from support import IS_CONTROL, create_token, run_scenario, start_cluster

CALLER_COUNT, CALL_COUNT = (100, 800) if "--limit" in sys.argv else (20, 20)
TIMEOUT_S = 0.25


async def scenario():
    async with start_cluster(shard_count=3, replica_count=1) as cluster:
        leaders = [await cluster.get_leader(shard) for shard in range(4)]
        shard = next(shard for shard in (1, 2, 3) if leaders[shard] != leaders[0])
        await cluster.deploy_probe("ledger", shard)
        token, statuses = await create_token(cluster, "application", "--root", "ledger"), Counter()

        def send_call(timeout_s: float):
            options = {"node": leaders[0], "token": token["token"], "timeout_s": timeout_s}
            return cluster.send_request("components/ledger/call/echo", {"value": 1}, **options)

        async def run_caller(index: int) -> None:
            await asyncio.sleep(TIMEOUT_S * index / CALLER_COUNT)
            for _ in range(CALL_COUNT):
                status, _body = await send_call(TIMEOUT_S)
                statuses[status] += 1

        if IS_CONTROL:
            assert (await send_call(30))[0] == 200
        await cluster.stop_node(leaders[shard])
        await asyncio.gather(*map(run_caller, range(CALLER_COUNT)))
        print(f"{statuses=}")
        cluster.start_node(leaders[shard])
        assert await cluster.wait_until_healthy(60)
        await asyncio.sleep(20 if "--limit" in sys.argv else 6)
        status, body = await send_call(30)
        session_count = sum(entry["token"] == token["id"] for entry in await cluster.query_json("session", "list"))
        print(f"{session_count=}")
        if status != 200:
            return [f"after the outage a call got {status=}: {body}"]
        return [f"sessionless calls left {session_count=}"] if session_count > 10 else []


run_scenario(scenario, 600 if "--limit" in sys.argv else 170)
