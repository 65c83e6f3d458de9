# test: pass
"""A call in progress must get its result, however long after the same `Client` has opened its keyed session again.

The call is answered 7 s after the second open. The control answers it before the client's periodic fetch, at 5 s.
"""

import asyncio

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)
        with Client(cluster.create_client_config(), timeout_s=10) as client:
            with client.open_session(key="desk") as session:
                pending = session.import_name("bank").start_call("defer_result", id=1)
            with client.open_session(key="desk") as session:
                await asyncio.sleep(1 if IS_CONTROL else 7)
                assert session.import_name("bank").call("finish_result", id=1, byte_count=3)
            try:
                assert pending.wait_for_result() == "xxx"
            except errors.VatworkError as error:
                return [f"the call was fulfilled, but raised {error!r} with {error.is_outcome_unknown=}"]
        return []


run_scenario(scenario)
