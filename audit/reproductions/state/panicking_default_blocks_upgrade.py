# test: pass requires=release-0.2
# test: pass --current-sdk
"""A component of the 0.2 SDK whose default function panics must accept the fix, because `migrate` cannot succeed.

In the control no record lacks the field. `--current-sdk` builds the modules with the current SDK.
"""

import os
import sys

import harness
from harness import BINARY, IS_CONTROL, Cluster, CommandError, build_module, run_reproduction


def find_violations():
    harness.BINARY = BINARY if "--current-sdk" in sys.argv else os.environ["VATWORK_0_2_BINARY"]
    v1, v2, v3 = (build_module("panicking_default_blocks_upgrade.rs", version) for version in ("v1", "v2", "v3"))
    harness.BINARY = BINARY
    with Cluster(1) as cluster:
        cluster.deploy("ledger", v1)
        if not IS_CONTROL:
            cluster.call("ledger", "open_account", id=1)
        assert cluster.try_upgrade("ledger", v2)
        cluster.call("ledger", "open_account", id=2)
        try:
            cluster.run("migrate", "ledger")
        except CommandError as error:
            print(error)
        is_accepted = cluster.try_upgrade("ledger", v3, "--allow-removed-methods")
    return [] if is_accepted else ["the fix is refused, and `migrate` traps"]


run_reproduction(find_violations)
