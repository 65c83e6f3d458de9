# test: pass
# test: pass requires=release-0.2 --sdk-0.2
"""A timer that an object of the root's kind has set must not run on the root.

The trigger is one delivery that creates and revokes that object, before an upgrade gives the timer's handler a receiver.
The control revokes it in a later delivery. With `--sdk-0.1` or `--sdk-0.2` that release runs everything before the upgrade.
"""

import time

from harness import IS_CONTROL, Cluster, build_module, build_with_selected_sdk, run_reproduction


def find_violations():
    v1 = build_with_selected_sdk("revoked_object_handler_runs_on_root.rs", "v1")
    v2 = build_module("revoked_object_handler_runs_on_root.rs", "v2")
    with Cluster(1) as cluster:
        cluster.deploy("account", v1)
        cluster.run("upgrade", "account", v2, "--dry-run")
        cluster.call("account", "open_subaccount", is_revoked=not IS_CONTROL)
        if IS_CONTROL:
            cluster.call("account", "revoke_subaccount")
        cluster.upgrade_nodes(rebuilds_modules=False)
        if not cluster.try_upgrade("account", v2):
            return []
        deadline_s = time.monotonic() + 90
        while (balance := cluster.call("account", "get_balance")) == 100:
            if "charge_fee" in cluster.run("dead-letters", "account"):
                return []
            assert time.monotonic() < deadline_s, "missed trigger: the timer ran before the upgrade"
            time.sleep(0.2)
    return [f"the root was charged its subaccount's fee: {balance=}, expected=100"]


run_reproduction(find_violations)
