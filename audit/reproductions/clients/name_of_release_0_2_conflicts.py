# test: pass requires=release-0.2
# test: pass requires=release-0.2 --child
"""A keyed call must get its stored outcome after `close()`, also in a session that release 0.2 opened.

The application imports `bank` under release 0.2. After the binary upgrade it makes a keyed call, closes
the session, and repeats the call. The control starts from the current binary.
With `--child` it calls an object that `bank` returns, instead of the root.
"""

import asyncio
import os
import sys
from pathlib import Path

from harness import BINARY, IS_CONTROL, run_scenario, start_cluster
from vatwork import Client
from vatwork.errors import ConflictError


def pay_invoice(config, invoice: str, closes_session: bool) -> int:
    with Client(config) as client:
        session = client.open_session(key="payments", idle_timeout_s=86_400)
        target = session.import_name("bank")
        if "--child" in sys.argv:
            target = target.call("get_account")
        index = target.call_with_key(invoice, "record", tag=invoice)
        if closes_session:
            session.close()
        return index


async def scenario():
    first_binary = BINARY if IS_CONTROL else Path(os.environ["VATWORK_0_2_BINARY"])
    async with start_cluster(1, shard_count=1, binary=first_binary) as cluster:
        await cluster.deploy_probe("bank", 1)
        config = cluster.create_client_config()
        await asyncio.to_thread(pay_invoice, config, "invoice-16", False)
        await cluster.restart_with_current_binary()
        await asyncio.to_thread(pay_invoice, config, "invoice-17", True)
        try:
            assert await asyncio.to_thread(pay_invoice, config, "invoice-17", True) == 1
        except ConflictError as error:
            log = await cluster.read_log("bank")
            return [f"the repeat got {error!r} with is_outcome_unknown={error.is_outcome_unknown}, and log={log}"]
        return []


run_scenario(scenario)
