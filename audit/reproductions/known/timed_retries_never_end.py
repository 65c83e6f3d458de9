# test: pass
# test: pass --call
"""Retries of a relayed upgrade rejection must end, also if each passes through a timer.

The control uses no timer. With --call, each retry follows a successful call instead.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

MAX_ATTEMPT_COUNT = 50


def reproduce():
    module, cluster = build_module("timed_retrier", "nested" if "--call" in sys.argv else ""), Cluster(1)
    for name in ("hub", "relay", "waiter"):
        cluster.deploy_component(name, module)
    cluster.call_method("relay", "subscribe_to_hub", hub=refer_to("hub"))
    cluster.call_method("waiter", "request_price", relay=refer_to("relay"), has_timer=not IS_CONTROL)
    cluster.query_json("upgrade", "hub", module)
    wait_until(lambda: cluster.call_method("waiter", "get_attempt_count") > MAX_ATTEMPT_COUNT, 15, 1)
    attempt_count = cluster.call_method("waiter", "get_attempt_count")
    assert attempt_count > 1, "the upgrade caused no retry"
    return attempt_count > MAX_ATTEMPT_COUNT, f"attempt_count={attempt_count} after one upgrade"


run_reproduction(reproduce)
