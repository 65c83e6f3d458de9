# test: pass requires=release-0.2
"""An identical repeat of a keyed call that release 0.2 stored must not read as failed after the binary upgrade.

The arguments are an object whose fields are not sorted, and hold a `$map` whose text keys are not sorted.
A conflict must leave the outcome unknown, and a fetch must return it.
The control starts from the current binary.
"""

import os
from pathlib import Path

from harness import BINARY, IS_CONTROL, run_scenario, start_cluster

ARGUMENTS = {"value": {"payer": "alice", "legs": {"$map": [["USD", 5], ["EUR", 7]]}}}


async def scenario():
    first_binary = BINARY if IS_CONTROL else Path(os.environ["VATWORK_0_2_BINARY"])
    async with start_cluster(1, shard_count=1, binary=first_binary) as cluster:
        await cluster.deploy_probe("bank", 1)
        for _ in range(2):
            await cluster.get_result("components/bank/call/echo", ARGUMENTS, key="invoice-17")
        await cluster.restart_with_current_binary()
        status, response = await cluster.send_request("components/bank/call/echo", ARGUMENTS, key="invoice-17")
        if status != 200 and not (status == 409 and response["error"]["outcome_unknown"]):
            return [f"the call ran, and its identical repeat got {response}"]
        status, response = await cluster.send_request("components/bank/results/invoice-17", method="GET")
        return [] if status == 200 else [f"the fetch got {response}"]


run_scenario(scenario)
