# test: pass
"""A queued call's `Promise<Order>` argument must keep its limit when that field moves to a nested struct.

The control renames the field within its struct.
"""

import time

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1 = build_module("promise_argument_moved_field.rs", "v1")
    v2 = build_module("promise_argument_moved_field.rs", "control" if IS_CONTROL else "v2")
    with Cluster() as cluster:
        cluster.deploy("desk", v1)
        cluster.deploy("customer", v1)
        cluster.run("suspend", "desk")
        cluster.call("customer", "send_order", desk={"$ref": "root:desk"})
        cluster.try_upgrade("desk", v2)
        cluster.run("resume", "desk")
        deadline = time.monotonic() + 20
        while not (outcome := cluster.call("customer", "get_outcome")):
            assert time.monotonic() < deadline, "the order has no outcome after timeout_s=20"
            time.sleep(0.1)
    return [] if outcome in ("Some(700)", "rejected") else [f"limit={outcome}, expected=Some(700) or a rejection"]


run_reproduction(find_violations)
