# test: pass requires=release-0.2
"""An upgrade that changes no type must be accepted although release 0.2 changed the outcome of a pending watcher.

The control creates the watcher after that change.
"""

import os

import harness
from harness import BINARY, IS_CONTROL, Cluster, build_module, run_command, run_reproduction


def find_violations():
    harness.BINARY = os.environ["VATWORK_0_2_BINARY"]
    v1, v2, v3 = (build_module("old_watcher_blocks_upgrades.rs", version) for version in ("v1", "v2", "v3"))
    with Cluster(1) as cluster:
        cluster.deploy("market", v1)
        cluster.deploy("desk", v2 if IS_CONTROL else v1)
        cluster.call("desk", "request_quote", market={"$ref": "root:market"})
        assert cluster.try_upgrade("desk", v2)
        run_command("cluster", "down", "--data-dir", cluster.data_directory)
        harness.BINARY = BINARY
        run_command("cluster", "up", "--data-dir", cluster.data_directory)
        is_accepted = cluster.try_upgrade("desk", v3, "--allow-removed-methods")
    return [] if is_accepted else ["the upgrade is refused even with --allow-removed-methods"]


run_reproduction(find_violations)
