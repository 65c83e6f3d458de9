# test: race
"""A Python repeat that starts while its key is stored must not run the call again.

The repeat starts 1 s before the key expires, while the client's node is paused. The client changes nodes after 2 s.
The control pauses no node.
"""

import asyncio
import time

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors

RETENTION_S = 8


async def scenario():
    async with start_cluster(shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        leader = await cluster.get_leader(1)
        gateway = next(node for node in cluster.nodes if node != leader)
        with Client(cluster.create_client_config([gateway])) as client:
            ledger = client.open_session(key="payments", idle_timeout_s=RETENTION_S).import_name("ledger")
            start_s = time.monotonic()
            ledger.call_with_key("invoice-17", "record", tag="payment")
            await asyncio.sleep(start_s + RETENTION_S - 1 - time.monotonic())
            if not IS_CONTROL:
                cluster.pause_node(gateway)
            await asyncio.sleep(0.1)
            key_age_s = time.monotonic() - start_s
            if key_age_s >= RETENTION_S:
                raise RuntimeError(f"missed trigger: the repeat starts at {key_age_s=:.1f}")
            try:
                ledger.call_with_key("invoice-17", "record", tag="payment")
            except errors.NotFoundError as error:
                assert error.is_outcome_unknown
            cluster.resume_node(gateway)
        log = await cluster.read_log("ledger")
        return [] if log == ["payment"] else [f"a repeat at {key_age_s=:.1f} of retention_s={RETENTION_S} left {log=}"]


run_scenario(scenario)
