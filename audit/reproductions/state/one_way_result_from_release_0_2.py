# test: pass requires=release-0.2
"""A one-way message that release 0.2 delivered finishes as 0.2 documented: its rejection leaves no dead letter.

The store has no record of such a message. The control upgrades the nodes before the message, so it leaves one.
"""

import time

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def wait_until(predicate, timeout_s):
    deadline_s = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline_s:
        time.sleep(0.2)
    return result


def find_violations():
    module = build_module("one_way_result_from_release_0_2.rs", "v1")
    with Cluster(1, uses_release_0_2=True) as cluster:
        cluster.deploy("ledger", module)
        if IS_CONTROL:
            cluster.upgrade_nodes()
        cluster.call("ledger", "send_payment")
        assert wait_until(lambda: cluster.call("ledger", "has_payment"), 60)
        cluster.upgrade_nodes()
        cluster.call("ledger", "refuse_payment")
        has_letter = wait_until(lambda: "frozen" in cluster.run("dead-letters", "ledger"), 20)
    return [] if has_letter == IS_CONTROL else [f"{has_letter=}, expected={IS_CONTROL}"]


run_reproduction(find_violations)
