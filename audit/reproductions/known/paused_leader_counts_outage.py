# test: pass
"""Time without a leader must not count toward a timer.

One node is down, and the leader is paused for longer than an escrow's timeout, so the shard has no leader. A client
pays as soon as the shard serves again. With --control the leader is killed and restarted instead.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction

TIMEOUT_S = 12


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("deadline"), Cluster(3)
    cluster.deploy_component("escrow", module)
    leader = cluster.get_shard_status(1)["leader"]
    cluster.stop_node(follower := next(node for node in cluster.nodes if node != leader))
    cluster.call_method("escrow", "open_trade", timeout_ms=TIMEOUT_S * 1000)
    (cluster.stop_node if IS_CONTROL else cluster.pause_node)(leader)
    time.sleep(TIMEOUT_S)
    cluster.print_status()
    (cluster.start_node if IS_CONTROL else cluster.resume_node)(leader)
    cluster.start_node(follower)
    recovery_time = time.monotonic()
    events = cluster.call_method("escrow", "record_payment")
    elapsed_s = time.monotonic() - recovery_time
    assert elapsed_s < TIMEOUT_S / 2, f"the payment took {elapsed_s=}"
    return events != ["payment"], f"{events=} at {elapsed_s=:.1f} after the outage, with {TIMEOUT_S=}"


run_reproduction(reproduce)
