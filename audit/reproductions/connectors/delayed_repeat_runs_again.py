# test: race
# test: race --late
# test: race --original
# test: race --pause
# test: race --proxy
"""A repeat that is sent while its key is stored must not run the call again, however long a fault delays it.

The repeat is sent immediately after the first response, to a node that is cut off for `FAULT_DURATION_S`. The session
stays in use through the leader. `--pause` uses SIGSTOP instead of a partition. With `--late` the repeat is sent 1 s
before the key expires, and the fault lasts 1.5 s. With `--original` the fault delays the first request, and the repeat
goes to the leader. With `--proxy` no node has a fault, and the repeat is held on its way, as by a proxy; only then does it
state the time of the first attempt. The control has a retention that outlasts the fault.
"""

import asyncio
import itertools
import sys
import time

from support import IS_CONTROL, run_scenario, start_cluster

RETENTION_S = 5
REPEAT_DELAY_S, FAULT_DURATION_S = (RETENTION_S - 1, 1.5) if "--late" in sys.argv else (0, RETENTION_S + 2)


async def scenario():
    async with start_cluster(shard_count=1, has_proxy=True) as cluster:
        await cluster.deploy_probe("ledger", 1)
        leader = await cluster.get_leader(1)
        gateway = next(node for node in cluster.nodes if node != leader)
        session = await cluster.open_http_session(idle_timeout_s=60 if IS_CONTROL else RETENTION_S)
        root = f"{session}/references/{await cluster.import_root(session, 'ledger')}"

        async def send_payment(node: int):
            headers = {}
            if node == gateway and "--proxy" in sys.argv:
                headers["Vatwork-First-Attempt"] = str(first_attempt_ms)
                await asyncio.sleep(FAULT_DURATION_S)
            path, arguments = f"{root}/call/record", {"tag": "payment"}
            return await cluster.send_request(path, arguments, key="invoice-17", node=node, headers=headers)

        async def keep_session_alive(duration_s: float) -> None:
            end_s = time.monotonic() + duration_s
            while time.monotonic() < end_s:
                await cluster.get_result(f"{root}/call/echo", {"value": 1}, node=leader)
                await asyncio.sleep(0.1)

        # Opens the connection that the delayed request uses.
        await cluster.get_result("components/ledger/generation", method="GET", node=gateway)
        start_s, first_attempt_ms = time.monotonic(), time.time_ns() // 1_000_000
        if "--original" not in sys.argv:
            print("response of the leader:", await send_payment(leader))
        await keep_session_alive(REPEAT_DELAY_S)
        if "--pause" in sys.argv:
            cluster.pause_node(gateway)
        elif "--proxy" not in sys.argv:
            cluster.block_directions([pair for pair in itertools.permutations(cluster.nodes, 2) if gateway in pair])
        await asyncio.sleep(0.1)
        delayed_request = asyncio.create_task(send_payment(gateway))
        await asyncio.sleep(0.1)
        key_age_s = time.monotonic() - start_s
        if key_age_s >= RETENTION_S:
            raise RuntimeError(f"missed trigger: the request was sent at {key_age_s=:.1f}")
        if "--original" in sys.argv:
            print("response of the leader:", await send_payment(leader))
        await keep_session_alive(FAULT_DURATION_S - 0.2)
        cluster.resume_node(gateway)
        cluster.block_directions([])
        response, log = await delayed_request, await cluster.read_log("ledger")
        if log == ["payment"]:
            return []
        return [f"a request sent at {key_age_s=:.1f} of retention_s={RETENTION_S} got {response}, and {log=}"]


run_scenario(scenario)
