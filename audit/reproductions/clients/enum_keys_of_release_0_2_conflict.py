# test: pass requires=release-0.2
"""A repeat of a keyed call with enum keys must not read as failed after the node and the client are upgraded.

Release 0.2 sorted a dictionary by the `repr` of its keys, which for an enum differs from the value that is sent.
The control starts from the current binary and client.
"""

import os
from pathlib import Path

from harness import BINARY, IS_CONTROL, run_scenario, start_cluster

CALL = """
import enum
Side = enum.IntEnum("Side", {"BUY": 2, "SELL": 1})
bank.call_with_key("invoice-17", "echo_map", value={Side.SELL: 5, Side.BUY: 7})
"""


async def scenario():
    first_binary = BINARY if IS_CONTROL else Path(os.environ["VATWORK_0_2_BINARY"])
    async with start_cluster(1, shard_count=1, binary=first_binary) as cluster:
        await cluster.deploy_probe("bank", 1)
        return await cluster.check_repeat_of_release_0_2(CALL)


run_scenario(scenario)
