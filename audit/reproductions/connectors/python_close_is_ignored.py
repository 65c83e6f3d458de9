# test: pass
"""`close()` of a shared Python session must close it or raise an error, because only the next open raises its retention.

Two clients share a session for keyed calls. The one that opened it first closes it, opens it with a retention of a day,
and repeats a payment after 5 s. In the control the other client has not opened the session.
"""

import asyncio

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        with Client(cluster.create_client_config()) as client, Client(cluster.create_client_config()) as other_client:
            session = client.open_session(key="payments", idle_timeout_s=3)
            session.import_name("ledger").call_with_key("invoice-16", "echo", value=1)
            if not IS_CONTROL:
                other_client.open_session(key="payments", idle_timeout_s=3)
            try:
                session.close()
            except errors.SessionFencedError:
                return []
            ledger = client.open_session(key="payments", idle_timeout_s=86_400).import_name("ledger")
            ledger.call_with_key("invoice-17", "record", tag="payment")
            await asyncio.sleep(5)
            ledger.call_with_key("invoice-17", "record", tag="payment")
        log = await cluster.read_log("ledger")
        return [] if log == ["payment"] else [f"after close() and an open with idle_timeout_s=86400, {log=}"]


run_scenario(scenario)
