# test: pass requires=release-0.2 --sdk-0.2
# test: pass requires=release-0.2 --sdk-0.2 --step
"""`vatwork migrate` must fail if a module of the 0.2 SDK stores the root instead of the migrating object.

The trigger is `migrate` of an object that already refers to the root. With `--step` a step drops that reference.
The control migrates by reading. With `--sdk-0.2` the modules are from that SDK.
"""

import sys

from harness import IS_CONTROL, USES_SDK_0_2, Cluster, CommandError, build_with_selected_sdk, run_reproduction


def find_violations():
    versions = ["v1", "v3" if "--step" in sys.argv else "v2"]
    old, new = (build_with_selected_sdk("migrate_stores_root_undetected.rs", version) for version in versions)
    with Cluster(1) as cluster:
        cluster.deploy("account", old)
        assert cluster.try_upgrade("account", new)
        if not IS_CONTROL:
            try:
                print(cluster.run("migrate", "account").rstrip())
            except CommandError as error:
                print(f"migrate reports a failure: {error}")
                assert USES_SDK_0_2 and "rebuild the module" in str(error)
        return [] if cluster.call("account", "is_subaccount_own_payer") else ["the subaccount's payer is the root"]


run_reproduction(find_violations)
