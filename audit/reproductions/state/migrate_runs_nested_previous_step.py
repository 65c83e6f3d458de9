# test: pass requires=release-0.1 --sdk-0.1
"""`vatwork migrate` must give each entry the value that its own type's step gives it, or fail.

The trigger is `migrate` of a value type whose own `previous` type holds a collection of another type of its name.
The control migrates by reading. With `--sdk-0.1` the modules are from that SDK.
"""

from harness import IS_CONTROL, Cluster, CommandError, build_module, build_with_selected_sdk, run_reproduction


def find_violations():
    v1, v2 = (build_with_selected_sdk("migrate_runs_nested_previous_step.rs", version) for version in ["v1", "v2"])
    with Cluster(1) as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account", amount=7)
        assert cluster.try_upgrade("ledger", v2)
        cluster.upgrade_nodes(rebuilds_modules=False)
        assert cluster.try_upgrade("ledger", build_module("migrate_runs_nested_previous_step.rs", "v2,v3"))
        if not IS_CONTROL:
            try:
                print(cluster.run("migrate", "ledger").rstrip())
            except CommandError as error:
                print(f"migrate reports a failure: {error}")
        share_count = cluster.call("ledger", "get_share_count")
    return [] if share_count == 7 else [f"the shares were converted as cash: {share_count=}, expected=7"]


run_reproduction(find_violations)
