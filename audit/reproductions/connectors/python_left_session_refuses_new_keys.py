# test: pass
"""A keyed session stays open after its `with` block, so it must accept new keys while it is in use.

One reference makes a call with a new key every 0.5 s. No fault is injected. The control has no `with` block.
"""

import asyncio

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors

IDLE_TIMEOUT_S = 4


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        with Client(cluster.create_client_config()) as client:
            session = client.open_session(key="payments", idle_timeout_s=IDLE_TIMEOUT_S)
            ledger = session.import_name("ledger")
            if not IS_CONTROL:
                with session:
                    ledger.call_with_key("invoice", "record", tag="payment")
            failures = []
            for index in range(4 * IDLE_TIMEOUT_S):
                try:
                    ledger.call_with_key(f"invoice-{index}", "record", tag="payment")
                except errors.NotFoundError as error:
                    failures.append(f"{index=}: {error!r}, is_outcome_unknown={error.is_outcome_unknown}")
                await asyncio.sleep(0.5)
            assert ledger.call("echo", value=1) == 1
        return (
            [f"{len(failures)} calls with new keys failed in an open session, from {failures[0]}"] if failures else []
        )


run_scenario(scenario)
