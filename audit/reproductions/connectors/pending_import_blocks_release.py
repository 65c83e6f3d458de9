# test: pass
"""A Python import that has timed out while the control group is down must not block a session in a healthy shard.

The session then releases a reference, and is closed. The control leaves out the import.
"""

import contextlib

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors


async def scenario():
    async with start_cluster(shard_count=3, replica_count=1) as cluster:
        leaders = [await cluster.get_leader(shard) for shard in range(4)]
        shard = next(shard for shard in (1, 2, 3) if leaders[shard] != leaders[0])
        await cluster.deploy_probe("bank", shard)
        with Client(cluster.create_client_config(), timeout_s=5) as client:
            session, violations = client.open_session(shard=shard), []
            escrow = session.import_name("bank").call("create_child", label="escrow")
            await cluster.stop_node(leaders[0])
            if not IS_CONTROL:
                with contextlib.suppress(errors.ResultTimeoutError):
                    session.import_name("bank")
            assert escrow.start_call("get_label").wait_for_result(30) == "escrow"
            operations = {"release_references": lambda: session.release_references(escrow), "close": session.close}
            for name, run_operation in operations.items():
                try:
                    run_operation()
                except errors.ResultTimeoutError:
                    violations.append(f"{name} timed out in a healthy shard")
            return violations


run_scenario(scenario)
