# test: pass
"""A queued call's `Promise<Amount>` argument must keep its meaning when `Amount` gets a migration step.

The control omits `--allow-removed-methods`.
"""

import time

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1, v2 = (build_module("promise_argument_step.rs", feature) for feature in ("v1", "v2"))
    with Cluster() as cluster:
        cluster.deploy("bank", v1)
        cluster.deploy("customer", v1)
        cluster.run("suspend", "bank")
        cluster.call("customer", "pay_cents", bank={"$ref": "root:bank"}, cents=700)
        cluster.try_upgrade("bank", v2, *([] if IS_CONTROL else ["--allow-removed-methods"]))
        cluster.run("resume", "bank")
        deadline = time.monotonic() + 20
        while not cluster.call("customer", "get_state")[0]:
            assert time.monotonic() < deadline, "the deposit has no result after timeout_s=20"
            time.sleep(0.1)
        _, cents = cluster.call("bank", "get_state")
    return [] if cents in (700, None) else [f"received_cents={cents}, expected=700 or a rejection"]


run_reproduction(find_violations)
