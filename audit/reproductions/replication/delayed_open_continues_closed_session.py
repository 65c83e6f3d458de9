# test: manual
"""A delayed copy of a finished `call --session` does not undo a later `session close`.

For each chunk that the call sends, one run holds that connection, so that the command resends elsewhere. The held bytes
arrive after the operator has closed the session. The operator then discards its keys. The control holds nothing.
"""

import asyncio

from client_proxies import ClientProxyCluster
from harness import IS_CONTROL, PromiseViolation, deploy_counter, open_cluster, run_reproduction


async def list_sessions(cluster: ClientProxyCluster, name: str) -> list[dict]:
    return [row for row in await cluster.query_json("session", "list") if row["key"] == f"cli {name}"]


async def run_scenario() -> str:
    async with open_cluster(3, (), ClientProxyCluster, shard_count=1) as (cluster, _):
        await deploy_counter(cluster, "counter", 1)
        for run_index, chunk_index in enumerate([*range(7, 17)] * (1 if IS_CONTROL else 4)):
            name, cluster.release_event = f"desk-{run_index}", asyncio.Event()
            cluster.held_chunk_index = -1 if IS_CONTROL else chunk_index
            await cluster.query_json("call", "counter", "get", "--session", name, "--idempotency-key", "key")
            cluster.held_chunk_index = -1
            session = (await list_sessions(cluster, name))[0]["session"]
            await cluster.query_json("session", "close", session)
            cluster.release_event.set()
            await asyncio.sleep(0.7)
            result = await cluster.run_command("session", "close", session, "--discard-keys")
            if rows := await list_sessions(cluster, name):
                raise PromiseViolation(f"closed {session=} is open again as {rows}; --discard-keys: {result}")
    return "every session stayed closed"


run_reproduction(run_scenario)
