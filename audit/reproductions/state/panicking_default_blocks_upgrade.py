# test: pass requires=release-0.2 --sdk-0.2
# test: pass requires=release-0.3 --sdk-0.3
"""A component whose default function panics must accept the fix, because `migrate` cannot succeed.

In the control no record lacks the field. With `--sdk-0.2` that release runs everything before the fix.
"""

from harness import IS_CONTROL, Cluster, CommandError, build_module, build_with_selected_sdk, run_reproduction

SOURCE_NAME = "panicking_default_blocks_upgrade.rs"


def find_violations():
    v1, v2 = (build_with_selected_sdk(SOURCE_NAME, version) for version in ("v1", "v2"))
    v3 = build_module(SOURCE_NAME, "v3")
    with Cluster(1) as cluster:
        cluster.deploy("ledger", v1)
        if not IS_CONTROL:
            cluster.call("ledger", "open_account", id=1)
        assert cluster.try_upgrade("ledger", v2)
        cluster.call("ledger", "open_account", id=2)
        cluster.upgrade_nodes(rebuilds_modules=False)
        try:
            cluster.run("migrate", "ledger")
        except CommandError as error:
            print(error)
        is_accepted = cluster.try_upgrade("ledger", v3, "--confirm-defaults")
    return [] if is_accepted else ["the fix is refused, and `migrate` traps"]


run_reproduction(find_violations)
