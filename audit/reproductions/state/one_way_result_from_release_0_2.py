# test: fail requires=release-0.2
# known issue: Hangs and crashes
# trigger: The deferred result of a one-way message was pending at the upgrade from 0.2
# effect: Its failure [leaves no dead letter](journal/bugs/one-way-tail-call.md).
# avoid: Call such a method, and watch its result.
"""A one-way message whose deferred result is rejected must leave a dead letter.

The trigger is that nodes of release 0.2 deliver the message, and the current ones its rejection.
The control upgrades the nodes before the message.
"""

import os
import time

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def wait_until(predicate, timeout_s):
    deadline_s = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline_s:
        time.sleep(0.2)
    return result


def find_violations():
    module = build_module("one_way_result_from_release_0_2.rs", "v1", os.environ["VATWORK_0_2_BINARY"])
    with Cluster(1, uses_release_0_2=True) as cluster:
        cluster.deploy("ledger", module)
        if IS_CONTROL:
            cluster.upgrade_nodes()
        cluster.call("ledger", "send_payment")
        assert wait_until(lambda: cluster.call("ledger", "has_payment"), 60)
        cluster.upgrade_nodes()
        cluster.call("ledger", "refuse_payment")
        has_letter = wait_until(lambda: "frozen" in cluster.run("dead-letters", "ledger"), 20)
    return [] if has_letter else ["the refused payment left no dead letter"]


run_reproduction(find_violations)
