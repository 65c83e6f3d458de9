# test: pass
# test: fail --bystander
# known issue: Other defects
# trigger: A handler that already backs off starts over 16 retry loops
# effect: Their first delays [add up](journal/bugs/joined-retry-backoff.md), once: 19 s for 20 loops.
# avoid: Start the loops from a method.
"""A constant number of retry loops must keep a back-off of about 1 s. Each loop joins two calls.

A handler starts 100 loops once, after two rejections of one call. With --control a method starts them.
With --bystander a method starts them, and a handler later starts 20 more for another callee.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("settler"), Cluster(3, shard_count=2)
    for name, shard in (("caller", 1), ("bank", 2), ("other", 2)):
        cluster.deploy_component(name, module, shard)
    has_bystander = "--bystander" in sys.argv
    retry_count = 0 if IS_CONTROL else 2
    cluster.call_method(
        "caller",
        "start_loops",
        target=refer_to("bank"),
        retry_count=0 if has_bystander else retry_count,
        loop_count=100,
    )
    if has_bystander:
        time.sleep(3)
        cluster.call_method(
            "caller", "start_loops", target=refer_to("other"), retry_count=6 * retry_count, loop_count=20
        )
    samples = []
    for _ in range(6):
        time.sleep(5)
        samples.append(cluster.call_method("caller", "take_statistics"))
    return max(delay_ms for _, delay_ms in samples) > 5000, f"(attempt_count, max_delay_ms) every 5 s: {samples}"


run_reproduction(reproduce)
