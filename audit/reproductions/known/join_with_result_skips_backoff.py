# test: pass
"""A call that is rejected and retried repeatedly backs off, also if it is joined with a call that succeeds.

A component joins two calls and repeats both while the second is rejected. In the control both are rejected.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction

DURATION_S = 5
MAX_ATTEMPT_COUNT = 50


def reproduce():
    module, cluster = build_module("poller"), Cluster(1)
    for name in ("caller", "bank"):
        cluster.deploy_component(name, module)
    cluster.call_method(
        "caller", "start_retries", target=refer_to("bank"), has_result=not IS_CONTROL, duration_ms=DURATION_S * 1000
    )
    time.sleep(DURATION_S)
    attempt_count = cluster.call_method("caller", "get_attempt_count")
    return attempt_count > MAX_ATTEMPT_COUNT, f"attempt_count={attempt_count} in {DURATION_S} s"


run_reproduction(reproduce)
