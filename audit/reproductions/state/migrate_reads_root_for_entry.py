# test: pass requires=release-0.3 --sdk-0.3
# test: pass requires=release-0.2 --sdk-0.2 --sdk-0.3
"""`vatwork migrate` must convert an entry as a read does, or fail.

The trigger is `migrate` of a subaccount's entry whose default copies a field of `get_ref()`, where the root has the same
kind. The control migrates by reading. With `--sdk-0.2` the modules are from that SDK.
"""

from harness import IS_CONTROL, Cluster, CommandError, build_with_selected_sdk, run_reproduction


def find_violations():
    v1, v2 = (build_with_selected_sdk("migrate_reads_root_for_entry.rs", version) for version in ["v1", "v2"])
    with Cluster(1) as cluster:
        cluster.deploy("account", v1)
        assert cluster.try_upgrade("account", v2)
        cluster.upgrade_nodes()
        if not IS_CONTROL:
            try:
                print(cluster.run("migrate", "account").rstrip())
            except CommandError as error:
                print(f"migrate reports a failure: {error}")
        currency = cluster.call("account", "get_order_currency")
    return [] if currency == "JPY" else [f"the subaccount's order has the root's {currency=}, expected='JPY'"]


run_reproduction(find_violations)
