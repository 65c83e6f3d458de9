# test: pass
"""A keyed call in progress must get its result after its `with` block has ended and the session is opened again.

The block has also made one call without a key. The control leaves that call out.
"""

import asyncio

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)
        with Client(cluster.create_client_config(), timeout_s=3) as client:
            with client.open_session(key="desk") as session:
                bank = session.import_name("bank")
                if not IS_CONTROL:
                    bank.call("echo", value=1)
                try:
                    bank.call_with_key("invoice-17", "defer_result", id=1)
                except errors.ResultTimeoutError as error:
                    pending = error.pending
            with client.open_session(key="desk") as session:
                await asyncio.sleep(7)
                assert session.import_name("bank").call("finish_result", id=1, byte_count=3)
            try:
                assert pending.wait_for_result(10) == "xxx"
            except errors.VatworkError as error:
                return [f"the call was fulfilled, but raised {error!r} with {error.is_outcome_unknown=}"]
        return []


run_scenario(scenario)
