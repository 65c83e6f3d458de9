# test: pass requires=release-0.2 --sdk-0.2
"""A component of the 0.2 SDK that a trap suspended must accept a fix that changes no type or default.

An idle record lacks a field with a default function. Requiring `vatwork migrate` is correct only if that works.
The control migrates before the trap.
"""

import time

from harness import IS_CONTROL, Cluster, CommandError, build_module, build_with_selected_sdk, run_reproduction

SOURCE = "suspended_default_blocks_upgrade.rs"


def find_violations():
    v1, v2 = (build_with_selected_sdk(SOURCE, version) for version in ("v1", "v2"))
    v3 = build_module(SOURCE, "v3")
    with Cluster(1) as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account", id=1)
        assert cluster.try_upgrade("ledger", v2)
        cluster.call("ledger", "open_account", id=2)
        if IS_CONTROL:
            cluster.run("migrate", "ledger")
        cluster.run("call", "ledger", "settle_accounts", "--one-way")
        deadline = time.monotonic() + 30
        while "suspended" not in cluster.run("list"):
            assert time.monotonic() < deadline
            time.sleep(0.1)
        cluster.upgrade_nodes(rebuilds_modules=False)
        if not cluster.try_upgrade("ledger", v3):
            try:
                print(cluster.run("migrate", "ledger", "--timeout", "15"))
            except CommandError as error:
                print(f"migrate failed: {error}")
            if not cluster.try_upgrade("ledger", v3, "--confirm-defaults"):
                return ["the fix is refused before and after `migrate`"]
        assert cluster.call("ledger", "count_settlements") == 1
    return []


run_reproduction(find_violations)
