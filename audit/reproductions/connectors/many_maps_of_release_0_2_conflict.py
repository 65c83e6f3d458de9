# test: fail requires=release-0.2
# known issue: Lost data and wrong answers
# trigger: A keyed call of release 0.2 is repeated after the upgrade, and its arguments hold a Rust `HashMap` or
#   `HashSet`, a Python dictionary with enum keys, or [many maps of which 0.2 sorted only
#   some](journal/bugs/equal-arguments-conflict.md)
# effect: The repeat can get `conflict` instead of the outcome, although the call ran. It does not run again.
# avoid: Finish keyed calls before the upgrade. After `conflict`, fetch the key's result instead of using a new key.
"""An identical repeat of a keyed Python call of release 0.2 must get its outcome after nodes and client are upgraded.

The arguments hold six dictionaries, and then a `defaultdict`. With `--large` they hold one, and 40 KB of text.
The control has one dictionary and no text.
"""

import os
import signal
import sys
from pathlib import Path

from support import BINARY, IS_CONTROL, run_scenario, start_cluster

LEG_COUNT, MEMO_BYTES = (1, 0) if IS_CONTROL else (1, 40_000) if "--large" in sys.argv else (6, 0)
PROGRAM = f"""
from collections import defaultdict
legs = [dict(payer="alice", amount=amount) for amount in range({LEG_COUNT})]
value = [legs, defaultdict(int, USD=5, EUR=7), "x" * {MEMO_BYTES}]
try:
    client.open_session(key="desk").import_name("bank").call_with_key("invoice-17", "echo", value=value)
except vatwork.errors.ConflictError as error:
    print(repr(error), f"is_outcome_unknown={{error.is_outcome_unknown}}")
"""


async def scenario():
    async with start_cluster(1, shard_count=1, binary=Path(os.environ["VATWORK_0_2_BINARY"])) as cluster:
        await cluster.deploy_probe("bank", 1)
        for _ in range(2):
            assert not await cluster.run_python_program(PROGRAM, uses_release_0_2=True)
        await cluster.stop_node(1, signal.SIGTERM)
        cluster.binary = BINARY
        cluster.start_node(1)
        assert await cluster.wait_until_healthy(30)
        error = await cluster.run_python_program(PROGRAM, uses_release_0_2=False)
        return [f"the call ran, and its identical repeat got {error.strip()}"] if error else []


run_scenario(scenario)
