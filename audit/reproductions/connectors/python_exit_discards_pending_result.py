# test: pass
"""Leaving the `with` block of a keyed session keeps it open, so a call that is in progress must still get its result.

The control waits for the result inside the block.
"""

from support import IS_CONTROL, build_fixture, deploy_fixture, read_log, run_scenario, start_cluster
from vatwork import Client, errors


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await deploy_fixture(cluster, "bank")
        with Client(cluster.create_client_config(), timeout_s=20) as client:
            with client.open_session(key="desk") as session:
                pending = session.import_name("bank").start_call("record_and_defer_durably", tag="payment")
                if IS_CONTROL:
                    pending.wait_for_result()
            try:
                pending.wait_for_result()
            except errors.VatworkError as error:
                log = await read_log(cluster, "bank")
                return [f"{error!r} is_outcome_unknown={error.is_outcome_unknown} although log={log}"]
        return []


build_fixture()
run_scenario(scenario)
