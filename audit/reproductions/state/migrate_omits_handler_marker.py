# test: pass
"""A timer that the step of a subaccount's entry has set must not run on the root.

The trigger is `migrate` of that entry, whose step builds a handler without a receiver. The subaccount is then freed, and an
upgrade adds the receiver. `migrate` must fail, and that upgrade may be refused. The control migrates by reading.
"""

import time

from harness import IS_CONTROL, Cluster, CommandError, build_module, run_reproduction

SOURCE_NAME = "migrate_omits_handler_marker.rs"
TIMER_DELAY_S = 15


def find_violations():
    v1, v2, v3 = (build_module(SOURCE_NAME, version) for version in ["v1", "v2", "v3"])
    with Cluster(1) as cluster:
        cluster.deploy("account", v1)
        assert cluster.try_upgrade("account", v2)
        if not IS_CONTROL:
            try:
                print(cluster.run("migrate", "account").rstrip())
                return ["migrate stored a context that lacks the marker of its object"]
            except CommandError as error:
                print(f"migrate reports a failure: {error}")
        cluster.call("account", "close_subaccount")
        time.sleep(2)
        if cluster.try_upgrade("account", v3):
            time.sleep(TIMER_DELAY_S + 2)
        balance = cluster.call("account", "get_balance")
    return [] if balance == 100 else [f"the root was charged its subaccount's fee: {balance=}, expected=100"]


run_reproduction(find_violations)
