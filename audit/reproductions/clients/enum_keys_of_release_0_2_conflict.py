# test: fail requires=release-0.2
# known issue: Lost data and wrong answers
# trigger: A keyed call of release 0.2 is repeated after the upgrade, and its arguments hold a Rust `HashMap` or
#   `HashSet`, a Python dictionary with enum keys, or [many maps of which 0.2 sorted only
#   some](journal/bugs/equal-arguments-conflict.md)
# effect: The repeat can get `conflict` instead of the outcome, although the call ran. It does not run again.
# avoid: Finish keyed calls before the upgrade. After `conflict`, fetch the key's result instead of using a new key.
"""A repeat of a keyed call with enum keys must get its outcome after the node and the Python client are upgraded.

Release 0.2 sorted a dictionary by the `repr` of its keys, which for an enum differs from the value that is sent.
The control starts from the current binary and client.
"""

import os
import signal
from pathlib import Path

from harness import BINARY, IS_CONTROL, run_scenario, start_cluster

PROGRAM = """
import enum
Side = enum.IntEnum("Side", {"BUY": 2, "SELL": 1})
bank = client.open_session(key="desk").import_name("bank")
try:
    bank.call_with_key("invoice-17", "echo_map", value={Side.SELL: 5, Side.BUY: 7})
    print("answered")
except vatwork.errors.ConflictError as error:
    print(repr(error))
"""


async def scenario():
    first_binary = BINARY if IS_CONTROL else Path(os.environ["VATWORK_0_2_BINARY"])
    async with start_cluster(1, shard_count=1, binary=first_binary) as cluster:
        await cluster.deploy_probe("bank", 1)
        for _ in range(2):
            assert await cluster.run_python_program(PROGRAM, uses_release_0_2=not IS_CONTROL) == "answered\n"
        await cluster.stop_node(1, signal.SIGTERM)
        cluster.binary = BINARY
        cluster.start_node(1)
        assert await cluster.wait_until_healthy(30)
        output = await cluster.run_python_program(PROGRAM, uses_release_0_2=False)
        return [] if output == "answered\n" else [f"the call ran, and its identical repeat got {output.strip()}"]


run_scenario(scenario)
