# test: pass
"""A repeat must get the outcome that its own session stores, although a former shard of the target's name is down.

The session has a key and a constant shard, as the manual advises, and has never been in the former shard. The only node
of that shard is killed between a payment and its repeat. In the control the name has always been in the session's shard.
"""

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors

SHARD_COUNT, SESSION_SHARD = 5, 2
TIMEOUT_S = 20


async def scenario():
    async with start_cluster(4, shard_count=SHARD_COUNT, replica_count=1) as cluster:
        leaders = [await cluster.get_leader(shard) for shard in range(SHARD_COUNT + 1)]
        required_nodes = (leaders[0], leaders[SESSION_SHARD])
        former_shard = next(shard for shard, node in enumerate(leaders) if node not in required_nodes)
        await cluster.deploy_probe("ledger", SESSION_SHARD if IS_CONTROL else former_shard)
        await cluster.query_json("terminate", "ledger")
        await cluster.deploy_probe("ledger", SESSION_SHARD)
        with Client(cluster.create_client_config(), timeout_s=TIMEOUT_S) as client:
            ledger = client.open_session(shard=SESSION_SHARD, key="payments").import_name("ledger")
            assert ledger.call_with_key("invoice-17", "record", tag="payment") == 0
            await cluster.stop_node(leaders[former_shard])
            assert ledger.call("record", tag="unkeyed") == 1
            try:
                assert ledger.call_with_key("invoice-17", "record", tag="payment") == 0
            except errors.ResultTimeoutError:
                return [f"an unkeyed call completed, but the repeat got no answer within {TIMEOUT_S=}"]
        return []


run_scenario(scenario)
