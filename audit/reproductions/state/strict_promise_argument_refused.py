# test: pass
"""`--allow-removed-methods` must permit dropping an alias of a promised struct with `deny_unknown_fields`.

A value with the old name is then rejected, not misread. The control keeps the alias.
"""

import time

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1, v2, v3 = (build_module("strict_promise_argument_refused.rs", f"v{number}") for number in range(1, 4))
    with Cluster() as cluster:
        cluster.deploy("desk", v1)
        cluster.deploy("customer", v1)
        cluster.run("suspend", "desk")
        cluster.call("customer", "send_order", desk={"$ref": "root:desk"})
        assert cluster.try_upgrade("desk", v2)
        is_accepted = cluster.try_upgrade("desk", v2 if IS_CONTROL else v3, "--allow-removed-methods")
        cluster.run("resume", "desk")
        deadline = time.monotonic() + 20
        while not (outcome := cluster.call("customer", "get_outcome")):
            assert time.monotonic() < deadline, "the order has no outcome after timeout_s=20"
            time.sleep(0.1)
    if outcome not in ("Some(700)", "rejected"):
        return [f"limit={outcome}, expected=Some(700) or a rejection"]
    return [] if is_accepted else ["the upgrade is refused even with --allow-removed-methods"]


run_reproduction(find_violations)
