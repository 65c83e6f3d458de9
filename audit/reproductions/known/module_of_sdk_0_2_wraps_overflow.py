# test: fail requires=release-0.2
# known issue: Lost data and wrong answers
# trigger: Plain Cargo built a module of the 0.1 or 0.2 SDK, or a dependency of any module, without `overflow-checks`
# effect: It is accepted, and [commits wrapped integers](journal/bugs/wrapping-modules.md).
# avoid: Build it with `vatwork build`.
"""A module of the 0.2 SDK is built with `cargo build --release`. It must be refused, or not commit an overflow.

The control builds it with `vatwork build` of that release.
"""

import os
from pathlib import Path

import support
from support import BINARY, IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    support.BINARY = Path(os.environ["VATWORK_0_2_BINARY"])
    module = build_module("positions", uses_plain_cargo=not IS_CONTROL)
    support.BINARY = BINARY
    cluster = Cluster(1)
    deployed = cluster.run_command("deploy", "book", module)
    if deployed.exit_code != 0:
        assert not IS_CONTROL and "overflow" in deployed.stderr, deployed
        return False, f"the module was refused: {deployed.stderr}"
    cluster.run_command("call", "book", "withdraw_amount", '{"amount": 1}')
    balance = cluster.call_method("book", "withdraw_amount", amount=0)
    return balance != 0, f"balance={balance} after withdrawing 1 from 0"


run_reproduction(reproduce)
