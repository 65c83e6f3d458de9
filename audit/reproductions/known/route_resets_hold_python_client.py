# test: pass
"""In a partition, the Python client must keep changing nodes until it finds one that reaches its session's shard.

Of seven nodes, the shard's three replicas are partitioned from the other four. Every client can reach every node.
The control has no partition.
"""

import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction
from vatwork.errors import ResultTimeoutError

CLIENT_COUNT = 24
# Four changes of node take 2 + 4 + 8 + 16 s.
TIMEOUT_S = 42


def reproduce():
    cluster = Cluster(7, has_proxy=True)
    cluster.deploy_component("counter", COUNTER_V1)
    replicas = cluster.get_shard_status(1)["replicas"]
    counters = [cluster.connect_client().open_session(shard=1).import_name("counter") for _ in range(CLIENT_COUNT)]
    cluster.partition_nodes([] if IS_CONTROL else replicas)
    time.sleep(0.2)
    deadline, unanswered_calls = time.monotonic() + TIMEOUT_S, []
    for call in [counter.start_call("increment", amount=1) for counter in counters]:
        try:
            call.wait_for_result(timeout_s=max(0.1, deadline - time.monotonic()))
        except ResultTimeoutError:
            unanswered_calls.append(call)
    assert len(unanswered_calls) < CLIENT_COUNT, "the shard served no client"
    cluster.block_directions([])
    for call in unanswered_calls:
        call.wait_for_result(timeout_s=30)
    return unanswered_calls, f"{len(unanswered_calls)} of {CLIENT_COUNT} clients waited until the partition ended"


run_reproduction(reproduce)
