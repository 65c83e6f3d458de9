# test: pass requires=release-0.2
"""An identical repeat of a keyed call that release 0.2 stored must get its outcome after the binary upgrade.

The arguments are an object whose fields are not sorted, and hold a `$map` whose text keys are not sorted.
The control starts from the current binary.
"""

import os
import signal
from pathlib import Path

from harness import BINARY, IS_CONTROL, run_scenario, start_cluster

ARGUMENTS = {"value": {"payer": "alice", "legs": {"$map": [["USD", 5], ["EUR", 7]]}}}


async def scenario():
    first_binary = BINARY if IS_CONTROL else Path(os.environ["VATWORK_0_2_BINARY"])
    async with start_cluster(1, shard_count=1, binary=first_binary) as cluster:
        await cluster.deploy_probe("bank", 1)
        for _ in range(2):
            await cluster.get_result("components/bank/call/echo", ARGUMENTS, key="invoice-17")
        await cluster.stop_node(1, signal.SIGTERM)
        cluster.binary = BINARY
        cluster.start_node(1)
        assert await cluster.wait_until_healthy(30)
        status, response = await cluster.send_request("components/bank/call/echo", ARGUMENTS, key="invoice-17")
        assert status in (200, 409), response
        return [] if status == 200 else [f"the call ran, and its identical repeat got {response}"]


run_scenario(scenario)
