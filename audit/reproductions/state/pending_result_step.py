# test: pass
"""After an upgrade with `--allow-removed-methods`, a waiting caller gets an error or the right value, never another.

The bank's result type gets a step that keeps its encoding while a caller awaits it. The control omits the flag.
"""

import time

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def wait_until(predicate, timeout_s=20):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        assert time.monotonic() < deadline, f"the condition is false after timeout_s={timeout_s}"
        time.sleep(0.1)


def find_violations():
    v1, v2 = (build_module("pending_result_step.rs", feature) for feature in ("v1", "v2"))
    with Cluster() as cluster:
        cluster.deploy("bank", v1)
        cluster.deploy("customer", v1)
        cluster.call("customer", "request_payout", bank={"$ref": "root:bank"})
        wait_until(lambda: cluster.call("bank", "has_payout"))
        cluster.try_upgrade("bank", v2, *([] if IS_CONTROL else ["--allow-removed-methods"]))
        cluster.call("bank", "pay_cents", cents=700)
        wait_until(lambda: cluster.call("customer", "get_outcome")[0])
        _, cents = cluster.call("customer", "get_outcome")
    return [] if cents in (700, None) else [f"received_cents={cents}, expected=700 or a rejection"]


run_reproduction(find_violations)
