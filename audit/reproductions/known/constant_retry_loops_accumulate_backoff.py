# test: pass
"""A constant number of retry loops must keep a back-off of about 1 s. Each loop joins two calls.

A handler starts 100 loops once, after two rejections of one call. With --control a method starts them.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("settler"), Cluster(3, shard_count=2)
    for name, shard in (("caller", 1), ("bank", 2)):
        cluster.deploy_component(name, module, shard)
    retry_count = 0 if IS_CONTROL else 2
    cluster.call_method("caller", "start_loops", target=refer_to("bank"), retry_count=retry_count, loop_count=100)
    samples = []
    for _ in range(6):
        time.sleep(5)
        samples.append(cluster.call_method("caller", "take_statistics"))
    return max(delay_ms for _, delay_ms in samples) > 5000, f"(attempt_count, max_delay_ms) every 5 s: {samples}"


run_reproduction(reproduce)
