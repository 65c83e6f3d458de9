# test: pass requires=release-0.3 --sdk-0.3
# test: pass --step
# test: pass requires=release-0.3 --sole-root --sdk-0.3
# test: pass requires=release-0.2 --sdk-0.2 --sdk-0.3
# test: pass requires=release-0.2 --step --sdk-0.2
"""`vatwork migrate` must convert an entry as a read does, or fail.

The trigger is `migrate` of a subaccount's entry whose default calls `get_ref()`, where the root has the same kind.
With `--step` the entry's step sets a timer instead. The control migrates by reading.
With `--sole-root` the entry is the root's, whose kind has no other object, so `migrate` must succeed.
With `--sdk-0.2` the modules are from that SDK.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, CommandError, build_with_selected_sdk, run_reproduction


def find_violations():
    has_sole_root = "--sole-root" in sys.argv
    versions = ["v1,v4" if has_sole_root else "v1", "v3" if "--step" in sys.argv else "v2"]
    old, new = (build_with_selected_sdk("migrate_binds_entry_to_root.rs", version) for version in versions)
    with Cluster(1) as cluster:
        cluster.deploy("account", old)
        assert cluster.try_upgrade("account", new)
        cluster.upgrade_nodes()
        if not IS_CONTROL:
            try:
                print(cluster.run("migrate", "account").rstrip())
            except CommandError as error:
                print(f"migrate reports a failure: {error}")
                if has_sole_root or "get_ref()" not in str(error):
                    return [f"migrate fails: {error}"]
        if has_sole_root:
            return []
        cluster.call("account", "settle_order")
        deadline_s = time.monotonic() + 20
        while (balances := cluster.call("account", "get_balances")) == [100, 100]:
            assert time.monotonic() < deadline_s, "the timer did not run"
            time.sleep(0.2)
    return [] if balances == [100, 95] else [f"the root and its subaccount have {balances=}, expected=[100, 95]"]


run_reproduction(find_violations)
