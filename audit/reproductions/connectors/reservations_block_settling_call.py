# test: pass
# test: pass --http
"""A call without a key must be able to settle its client's pending keyed calls, whose outcomes are small.

`client_quota_mib` is 4, and a Python session without `sheds_load` has 12 keyed calls in progress. With `--http` an HTTP
session has 12 calls in progress, none of which has a key. The control has 4.
"""

import asyncio
import sys
import threading

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors

CALL_COUNT = 4 if IS_CONTROL else 12


async def run_http_calls(cluster) -> list[str]:
    session = await cluster.open_http_session()
    path = f"{session}/references/{await cluster.import_root(session, 'bank')}/call"
    calls = []
    for index in range(CALL_COUNT):
        calls.append(asyncio.create_task(cluster.send_request(f"{path}/defer_result", {"id": index})))
        await asyncio.sleep(0.1)
    for _ in range(15):
        status, body = await cluster.send_request(f"{path}/finish_result", {"id": 0, "byte_count": 1})
        if status == 200:
            return []
        await asyncio.sleep(1)
    return [f"for 15 s the settling call returned status={status}: {body}"]


async def run_python_calls(cluster) -> list[str]:
    client = Client(cluster.create_client_config(), timeout_s=60)
    bank = client.open_session(sheds_load=False).import_name("bank")
    for index in range(CALL_COUNT):
        arguments = (f"order-{index}", "defer_result")
        threading.Thread(target=bank.call_with_key, args=arguments, kwargs={"id": index}, daemon=True).start()
        await asyncio.sleep(0.1)
    try:
        bank.start_call("finish_result", id=0, byte_count=1).wait_for_result(15)
    except errors.ResultTimeoutError:
        return ["the settling call had no answer in 15 s"]
    return []


async def scenario():
    async with start_cluster(1, shard_count=1, node_flags=("--client-quota-mib", "4")) as cluster:
        await cluster.deploy_probe("bank", 1)
        return await (run_http_calls if "--http" in sys.argv else run_python_calls)(cluster)


run_scenario(scenario)
