# test: pass requires=release-0.2
"""An identical repeat of a keyed Python call of release 0.2 must not read as failed after the upgrade.

The arguments hold six dictionaries, and then a `defaultdict`. With `--large` they hold one, and 40 KB of text.
The control has one dictionary and no text.
"""

import os
import sys
from pathlib import Path

from support import IS_CONTROL, run_scenario, start_cluster

LEG_COUNT, MEMO_BYTES = (1, 0) if IS_CONTROL else (1, 40_000) if "--large" in sys.argv else (6, 0)
CALL = f"""
from collections import defaultdict
legs = [dict(payer="alice", amount=amount) for amount in range({LEG_COUNT})]
value = [legs, defaultdict(int, USD=5, EUR=7), "x" * {MEMO_BYTES}]
bank.call_with_key("invoice-17", "echo", value=value)
"""


async def scenario():
    async with start_cluster(1, shard_count=1, binary=Path(os.environ["VATWORK_0_2_BINARY"])) as cluster:
        await cluster.deploy_probe("bank", 1)
        return await cluster.check_repeat_of_release_0_2(CALL)


run_scenario(scenario)
