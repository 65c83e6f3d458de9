# test: pass
"""A call in progress must get its result, also if the same `Client` opens its keyed session again.

The control settles the call from another session.
"""

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)
        with Client(cluster.create_client_config(), timeout_s=10) as client:
            with client.open_session(key="desk") as session:
                pending = session.import_name("bank").start_call("defer_result", id=1)
            with client.open_session(key="other" if IS_CONTROL else "desk") as session:
                assert session.import_name("bank").call("finish_result", id=1, byte_count=3)
            try:
                assert pending.wait_for_result() == "xxx"
            except errors.VatworkError as error:
                return [f"the call was fulfilled, but raised {error!r}"]
        return []


run_scenario(scenario)
