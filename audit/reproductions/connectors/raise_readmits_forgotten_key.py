# test: pass
"""A delayed HTTP repeat must not run again because its session's `idle_timeout_s` was raised during the delay.

The repeat is sent while its key is stored, to a node that reads it and is cut off for over two retentions, so that the
shard has also forgotten the key's expiry. The timeout is raised before the partition heals. The control does not raise it.
"""

import asyncio
import itertools

from support import IS_CONTROL, run_scenario, start_cluster

RETENTION_S = 5
RAISED_RETENTION_S = 3600


async def scenario():
    async with start_cluster(shard_count=1, has_proxy=True) as cluster:
        await cluster.deploy_probe("ledger", 1)
        leader = await cluster.get_leader(1)
        gateway = next(node for node in cluster.nodes if node != leader)
        await cluster.get_result("components/ledger/generation", method="GET", node=gateway)

        async def open_session(idle_timeout_s: int) -> str:
            body = await cluster.get_result("sessions", {"idle_timeout_s": idle_timeout_s}, key="desk", node=leader)
            return "sessions/" + body["session"]

        def send_payment(node: int):
            return cluster.send_request(
                f"{root}/call/record", {"tag": "payment"}, key="invoice-17", node=node, timeout_s=60
            )

        session = await open_session(RETENTION_S)
        root = f"{session}/references/{await cluster.import_root(session, 'ledger')}"
        assert (await send_payment(leader))[0] == 200
        cluster.block_directions([pair for pair in itertools.permutations(cluster.nodes, 2) if gateway in pair])
        await asyncio.sleep(0.1)
        repeat = asyncio.create_task(send_payment(gateway))
        for _ in range(2 * RETENTION_S + 2):
            await asyncio.sleep(1)
            await cluster.get_result(f"{root}/call/echo", {"value": 1}, node=leader)
        assert await open_session(RETENTION_S if IS_CONTROL else RAISED_RETENTION_S) == session
        cluster.block_directions([])
        response, log = await repeat, await cluster.read_log("ledger")
        return [] if log == ["payment"] else [f"the repeat got {response}, and {log=}"]


run_scenario(scenario)
