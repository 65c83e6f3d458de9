# test: pass
# test: race requires=release-0.2 --confirmed
"""A timer that the step of a subaccount's entry has set must not run on the root.

The trigger is `migrate` of that entry, whose step builds a handler without a receiver. The subaccount is then freed, and an
upgrade adds the receiver. `migrate` must fail, and that upgrade may be refused. The control migrates by reading.

With `--confirmed` the component first upgrades to a build of the 0.2 SDK, which declares no receivers. Then
`--allow-removed-methods` lets the upgrade add one, and only the marker in the timer's context protects the root.
"""

import os
import sys
import time

from harness import IS_CONTROL, Cluster, CommandError, build_module, run_reproduction

SOURCE_NAME = "migrate_omits_handler_marker.rs"
TIMER_DELAY_S = 15


def confirm_receiver(cluster, undeclared, v3):
    """Returns when the timer has charged the root or has become a dead letter."""
    for module in (undeclared, v3):
        assert cluster.try_upgrade("account", module, "--allow-removed-methods")
    deadline_s = time.monotonic() + TIMER_DELAY_S + 60
    while cluster.call("account", "get_balance") == 100:
        if "had no receiver" in cluster.run("dead-letters", "account", "--json"):
            return
        assert time.monotonic() < deadline_s, "missed trigger: the timer ran before the upgrade"
        time.sleep(0.2)


def find_violations():
    v1, v2, v3 = (build_module(SOURCE_NAME, version) for version in ["v1", "v2", "v3"])
    undeclared = "--confirmed" in sys.argv and build_module(SOURCE_NAME, "v2", os.environ["VATWORK_0_2_BINARY"])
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
        if undeclared:
            confirm_receiver(cluster, undeclared, v3)
        elif cluster.try_upgrade("account", v3):
            time.sleep(TIMER_DELAY_S + 2)
        balance = cluster.call("account", "get_balance")
    return [] if balance == 100 else [f"the root was charged its subaccount's fee: {balance=}, expected=100"]


run_reproduction(find_violations)
