# test: pass
# test: pass --no-fault
"""A keyed call must not run twice because an open has raised its session's `idle_timeout_s`.

A repeat is sent while its key is stored, to a node that is cut off until the key has expired. The timeout is raised
just before the partition heals. With `--no-fault` it is raised while the key is stored, and the repeat is sent after the
earlier retention. The control does not raise it, and with `--no-fault` starts with the longer one.
"""

import asyncio
import itertools
import sys

from support import IS_CONTROL, run_scenario, start_cluster

RETENTION_S = 5
RAISED_RETENTION_S = 3600
HAS_FAULT = "--no-fault" not in sys.argv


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
            return cluster.send_request(f"{root}/call/record", {"tag": "payment"}, key="invoice-17", node=node)

        async def wait_for_key_expiry() -> None:
            for _ in range(RETENTION_S + 1):
                await asyncio.sleep(1)
                await cluster.get_result(f"{root}/call/echo", {"value": 1}, node=leader)

        session = await open_session(RAISED_RETENTION_S if IS_CONTROL and not HAS_FAULT else RETENTION_S)
        root = f"{session}/references/{await cluster.import_root(session, 'ledger')}"
        assert (await send_payment(leader))[0] == 200
        if HAS_FAULT:
            cluster.block_directions([pair for pair in itertools.permutations(cluster.nodes, 2) if gateway in pair])
            await asyncio.sleep(0.1)
            repeat = asyncio.create_task(send_payment(gateway))
            await wait_for_key_expiry()
            assert await open_session(RETENTION_S if IS_CONTROL else RAISED_RETENTION_S) == session
            cluster.block_directions([])
        else:
            assert await open_session(RAISED_RETENTION_S) == session
            await wait_for_key_expiry()
            repeat = send_payment(gateway)
        response, log = await repeat, await cluster.read_log("ledger")
        return [] if log == ["payment"] else [f"the repeat got {response}, and {log=}"]


run_scenario(scenario)
