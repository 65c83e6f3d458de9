# test: pass
# measures latency
"""While one shard has no quorum, a Python client must keep serving its session in a healthy shard.

Two of five nodes are paused, as by a loss of their hosts. They are a majority of one shard only. The client has a
pending call there, and calls a counter in a healthy shard in a loop. Only the calls after a settling period are
judged. The control has no call to the unavailable shard.
"""

import itertools
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction

from audit.cluster import SMALL_CONTROL_GROUP

SETTLING_DURATION_S, MEASUREMENT_DURATION_S = 25, 30
# The client's timeout for a connection is 5 s.
MAX_LATENCY_S = 4


def select_paused_nodes(shards):
    """Returns two nodes, a shard that they make unavailable, and one of which they are not the leader or a majority."""
    control, *shards = shards
    for pair in map(set, itertools.combinations(range(1, 6), 2)):
        unavailable = [shard for shard in shards if pair <= set(shard["replicas"])]
        healthy = [shard for shard in shards if shard not in unavailable and shard["leader"] not in pair]
        if unavailable and healthy and 2 * len(pair & set(control["replicas"])) < len(control["replicas"]):
            return pair, unavailable[0]["shard"], healthy[0]["shard"]
    raise AssertionError(f"missed trigger: no two nodes are a majority of only some of {shards=}")


def reproduce():
    cluster = Cluster(5, node_flags=SMALL_CONTROL_GROUP, shard_count=4)
    paused_nodes, *shards = select_paused_nodes(cluster.list_shards())
    for shard in shards:
        cluster.deploy_component(f"counter-{shard}", COUNTER_V1, shard)
    client = cluster.connect_client(min(set(cluster.nodes) - paused_nodes))
    shards = shards[IS_CONTROL:]
    *unavailable, healthy = [client.open_session(shard=shard).import_name(f"counter-{shard}") for shard in shards]
    for node in paused_nodes:
        cluster.pause_node(node)
    pending_calls = [counter.start_call("increment", amount=1) for counter in unavailable]
    time.sleep(SETTLING_DURATION_S)
    latencies_s, deadline = [], time.monotonic() + MEASUREMENT_DURATION_S
    while (start_s := time.monotonic()) < deadline:
        healthy.call("increment", amount=1)
        latencies_s.append(time.monotonic() - start_s)
        time.sleep(0.02)
    for node in paused_nodes:
        cluster.resume_node(node)
    assert all(call.wait_for_result(timeout_s=60) == 1 for call in pending_calls)
    stalls_s = [round(latency_s, 1) for latency_s in latencies_s if latency_s > MAX_LATENCY_S]
    return stalls_s, f"{stalls_s=} call_count={len(latencies_s)} max_latency_s={max(latencies_s):.2f}"


run_reproduction(reproduce)
