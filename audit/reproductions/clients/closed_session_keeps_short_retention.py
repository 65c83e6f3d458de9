# test: pass
"""A session that is opened after `close()` must keep its keys for its own `idle_timeout_s`, as in release 0.2.

The first run uses a short timeout and closes the session. The second asks for 24 hours, makes a payment, and
repeats it a few seconds later. The control's first run makes its call without a key.
"""

import asyncio
import time

from harness import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client
from vatwork.errors import RefusedError

SHORT_TIMEOUT_S = 4


def run_application(config) -> None:
    with Client(config) as client:
        session = client.open_session(key="payments", idle_timeout_s=SHORT_TIMEOUT_S)
        bank = session.import_name("bank")
        if IS_CONTROL:
            bank.call("record", tag="invoice-16")
        else:
            bank.call_with_key("invoice-16", "record", tag="invoice-16")
        session.close()
    for delay_s in (0, SHORT_TIMEOUT_S + 2):
        time.sleep(delay_s)
        with Client(config) as client:
            try:
                session = client.open_session(key="payments", idle_timeout_s=86_400)
            except RefusedError:
                return
            session.import_name("bank").call_with_key("invoice-17", "record", tag="invoice-17")


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)
        await asyncio.to_thread(run_application, cluster.create_client_config())
        log = await cluster.read_log("bank")
        return [f"a key with idle_timeout_s=86400 ran twice: log={log}"] if log.count("invoice-17") > 1 else []


run_scenario(scenario)
