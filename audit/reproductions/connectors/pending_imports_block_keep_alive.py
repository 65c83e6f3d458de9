# test: pass
# test: pass --http
"""Imports that wait for the control group must not block a session in a healthy shard.

A connected Python client with `IMPORT_COUNT` unanswered imports must keep its session. With `--http`, a call in an HTTP
session must be answered after that many imports have timed out. The control has 3 imports.
"""

import asyncio
import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors

IMPORT_COUNT = 3 if IS_CONTROL else 300
IDLE_TIMEOUT_S = 10


async def check_python_session(cluster, shard: int, control_node: int) -> list[str]:
    with Client(cluster.create_client_config(), timeout_s=3) as client:
        session = client.open_session(shard=shard, idle_timeout_s=IDLE_TIMEOUT_S)
        escrow = session.import_name("bank").call("create_child", label="escrow")
        await cluster.stop_node(control_node)

        def import_bank(_index: int) -> None:
            with contextlib.suppress(errors.ResultTimeoutError):
                session.import_name("bank")

        with ThreadPoolExecutor(IMPORT_COUNT) as executor:
            list(executor.map(import_bank, range(IMPORT_COUNT)))
        await asyncio.sleep(IDLE_TIMEOUT_S + 2)
        try:
            escrow.start_call("get_label").wait_for_result(30)
        except errors.UnknownSessionError as error:
            return [f"a connected client lost its session and references: {error!r}"]
    return []


async def check_http_session(cluster, shard: int, control_node: int) -> list[str]:
    node = await cluster.get_leader(shard)
    session = await cluster.open_http_session(component="bank", idle_timeout_s=3 * IDLE_TIMEOUT_S)
    root = f"{session}/references/{await cluster.import_root(session, 'bank')}"
    await cluster.stop_node(control_node)
    for start in range(0, IMPORT_COUNT, 50):
        paths = [f"{session}/import/bank"] * min(50, IMPORT_COUNT - start)
        await asyncio.gather(*(cluster.send_request(path, node=node, timeout_s=1) for path in paths))
    status, body = await cluster.send_request(f"{root}/call/echo", {"value": 1}, node=node, timeout_s=20)
    return [] if status == 200 else [f"a call in a healthy shard got {status=} within 20 s: {body}"]


async def scenario():
    async with start_cluster(shard_count=3, replica_count=1) as cluster:
        leaders = [await cluster.get_leader(shard) for shard in range(4)]
        shard = next(shard for shard in (1, 2, 3) if leaders[shard] != leaders[0])
        await cluster.deploy_probe("bank", shard)
        check_session = check_http_session if "--http" in sys.argv else check_python_session
        return await check_session(cluster, shard, leaders[0])


run_scenario(scenario)
