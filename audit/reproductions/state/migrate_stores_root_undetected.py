# test: pass requires=release-0.2 --sdk-0.2 --sdk-0.3
# test: pass requires=release-0.2 --sdk-0.2 --step
"""`vatwork migrate` must not store the root instead of the migrating object.

The trigger is `migrate` of an object that already refers to the root. With `--step` a step drops that reference.
The control migrates by reading. With `--sdk-0.2` the modules are from that SDK.
"""

import sys

from harness import IS_CONTROL, Cluster, build_with_selected_sdk, run_reproduction


def find_violations():
    versions = ["v1", "v3" if "--step" in sys.argv else "v2"]
    old, new = (build_with_selected_sdk("migrate_stores_root_undetected.rs", version) for version in versions)
    with Cluster(1) as cluster:
        cluster.deploy("account", old)
        assert cluster.try_upgrade("account", new)
        cluster.upgrade_nodes()
        if not IS_CONTROL:
            print(cluster.run("migrate", "account").rstrip())
        return [] if cluster.call("account", "is_subaccount_own_payer") else ["the subaccount's payer is the root"]


run_reproduction(find_violations)
