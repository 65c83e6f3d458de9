# test: pass
# test: pass --backoff
# measures latency
"""A timer asks no unrelated shard, and back-off lasts at most 1 s. An unrelated dead shard must delay neither.

A component runs a loop of 5 ms timers, or with `--backoff` of rejected calls in its own shard. It also sets one
deadline of 100 ms while the sole replica of an unused shard is dead. The control kills no node.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("observer"), Cluster(3, shard_count=2, replica_count=1)
    for name in ("bank", "escrow"):
        cluster.deploy_component(name, module, 1)
    leaders = [shard["leader"] for shard in cluster.list_shards()]
    assert leaders[1] != leaders[2], leaders

    def call_escrow(method, **arguments):
        status, body = cluster.send_http(leaders[1], f"/v1/components/escrow/call/{method}", arguments)
        assert status == 200, body

    if "--backoff" in sys.argv:
        cluster.call_method("escrow", "start_retry_loop", bank=refer_to("bank"))
    else:
        call_escrow("start_timer_loop", delay_ms=5)
    if not IS_CONTROL:
        cluster.stop_node(leaders[2])
    call_escrow("set_deadline", delay_ms=100)
    time.sleep(5)
    if not IS_CONTROL:
        cluster.start_node(leaders[2])
    assert cluster.wait_until_healthy(30)
    sample_count, max_delay_ms = cluster.call_method("escrow", "take_statistics")
    return max_delay_ms > 1800, f"{sample_count=} {max_delay_ms=}"


run_reproduction(reproduce)
