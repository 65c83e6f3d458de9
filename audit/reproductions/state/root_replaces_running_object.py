# test: pass
# test: pass --freed
# test: pass --migrate
# test: pass --migrate --compare
# test: pass requires=release-0.2 --sdk-0.2
# test: pass requires=release-0.2 --migrate --sdk-0.2
# test: pass requires=release-0.2 --freed --sdk-0.2
# test: race requires=release-0.2 --freed --release-0.2
# test: pass requires=release-0.2 --migrate --compare --sdk-0.2
"""A timer that an object of the root's kind has set must not run on the root.

The trigger is an upgrade that gives a pending timer's handler a receiver. In the control it had one already.
With `--migrate` it is `vatwork migrate` of a step that sets the timer, and the control migrates by reading.
With `--freed` the object is freed before the upgrade.
With `--migrate --compare` the step sets no timer, and deducts the fee unless `get_ref()` is the root.
With `--release-0.2` nodes of that release run everything before the upgrade, and
with `--sdk-0.2` its SDK builds the first module too.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, build_module, build_with_selected_sdk, run_reproduction


def check_root_balance(cluster):
    deadline_s = time.monotonic() + 90
    while (balance := cluster.call("account", "get_balance")) == 100:
        if "charge_fee" in cluster.run("dead-letters", "account") or IS_CONTROL:
            return []
        assert time.monotonic() < deadline_s, "missed trigger: the timer ran before the upgrade"
        time.sleep(0.2)
    return [f"the root has {balance=}, expected=100"]


def find_violations():
    is_migration, is_comparison = "--migrate" in sys.argv, "--compare" in sys.argv
    versions = ["v2", "v3,v4" if is_comparison else "v3"] if is_migration else ["v2" if IS_CONTROL else "v1", "v2"]
    old = build_with_selected_sdk("root_replaces_running_object.rs", versions[0])
    new = build_module("root_replaces_running_object.rs", versions[1])
    with Cluster(uses_release_0_2="--release-0.2" in sys.argv) as cluster:
        cluster.deploy("account", old)
        if not is_migration:
            cluster.run("upgrade", "account", new, "--dry-run")
            cluster.call("account", "schedule_subaccount_fee")
        if "--freed" in sys.argv:
            cluster.call("account", "close_subaccount")
        cluster.upgrade_nodes(rebuilds_modules=is_migration or IS_CONTROL)
        if not cluster.try_upgrade("account", new):
            assert not is_migration and not IS_CONTROL, "a safe upgrade is refused"
            return []
        if "--freed" in sys.argv:
            return check_root_balance(cluster)
        if is_migration and not IS_CONTROL:
            print(cluster.run("migrate", "account").rstrip())
        deadline_s = time.monotonic() + 90
        while (balances := cluster.call("account", "get_balances")) == [100, 100] and not is_comparison:
            assert time.monotonic() < deadline_s, "the timer ran before the upgrade"
            time.sleep(0.2)
    return [] if balances == [100, 95] else [f"the root and its subaccount have {balances=}, expected=[100, 95]"]


run_reproduction(find_violations)
