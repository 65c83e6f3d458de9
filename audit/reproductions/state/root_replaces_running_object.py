# test: pass
# test: pass --freed
# test: pass --migrate
# test: pass --migrate --compare
# test: pass requires=release-0.2 --sdk-0.2
# test: pass requires=release-0.2 --migrate --sdk-0.2
# test: pass requires=release-0.2 --freed --sdk-0.2
# test: race requires=release-0.2 --freed --release-0.2
# test: pass requires=release-0.2 --migrate --compare --sdk-0.2
# test: fail requires=release-0.2 --freed --sdk-0.2 --release-0.2
# known issue: Lost data and wrong answers
# trigger: In a module of the 0.1 or 0.2 SDK, a non-root object of the root's kind built a handler without `self`, and
#   nodes of release 0.1 or 0.2 freed it; an upgrade adds `self` while the handler is pending
# effect: Accepted. The handler [runs on the root](journal/bugs/root-replaces-object.md).
# avoid: Keep that handler, and add one with another name.
"""A timer that an object of the root's kind has set must not run on the root.

The trigger is an upgrade that gives a pending timer's handler a receiver. In the control it had one already.
With `--migrate` it is `vatwork migrate` of a step that sets the timer, and the control migrates by reading.
With `--freed` the object is freed before the upgrade. With `--sdk-0.2` the modules are from that SDK.
With `--migrate --compare` the step sets no timer, and deducts the fee unless `get_ref()` is the root.
With `--release-0.2` nodes of that release run everything before the upgrade.
"""

import sys
import time

from harness import IS_CONTROL, USES_SDK_0_2, Cluster, CommandError, build_with_selected_sdk, run_reproduction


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
    old, new = (build_with_selected_sdk("root_replaces_running_object.rs", version) for version in versions)
    with Cluster(uses_release_0_2="--release-0.2" in sys.argv) as cluster:
        cluster.deploy("account", old)
        if not is_migration:
            cluster.run("upgrade", "account", new, "--dry-run")
            cluster.call("account", "schedule_subaccount_fee")
        if "--freed" in sys.argv:
            cluster.call("account", "close_subaccount")
        cluster.upgrade_nodes()
        if not cluster.try_upgrade("account", new):
            assert not is_migration and not IS_CONTROL, "a safe upgrade is refused"
            return []
        if "--freed" in sys.argv:
            return check_root_balance(cluster)
        if is_migration and not IS_CONTROL:
            try:
                print(cluster.run("migrate", "account").rstrip())
            except CommandError as error:
                print(f"migrate reports a failure: {error}")
                assert USES_SDK_0_2 and "rebuild the module" in str(error)
                cluster.migrate_rebuilt_module("account", "root_replaces_running_object.rs", versions[1])
        deadline_s = time.monotonic() + 90
        while (balances := cluster.call("account", "get_balances")) == [100, 100] and not is_comparison:
            assert time.monotonic() < deadline_s, "the timer ran before the upgrade"
            time.sleep(0.2)
    return [] if balances == [100, 95] else [f"the root and its subaccount have {balances=}, expected=[100, 95]"]


run_reproduction(find_violations)
