# test: pass
"""Node 2 restarts as a sole voter during a growth, while node 4 has failed. Removing node 4 must end its wait.

The control restarts node 2 after the removal.
"""

import time

from support import IS_CONTROL, Cluster, run_reproduction


def reproduce():
    cluster = Cluster(4, replica_count=1, shard_count=48)
    cluster.query_json("cluster", "drain", 4)
    node = next(node for node in (2, 3) if node != cluster.get_shard_status(0)["leader"])
    cluster.query_json("cluster", "set-replicas", 3, "--no-wait")
    time.sleep(0.3)
    cluster.stop_node(node)
    cluster.stop_node(4)
    if not IS_CONTROL:
        cluster.start_node(node)
    time.sleep(5)
    cluster.query_json("cluster", "remove", 4)
    if IS_CONTROL:
        cluster.start_node(node)
    cluster.wait_until_healthy(60)
    waiting = [shard for shard in cluster.list_shards() if not shard["leader"]]
    return waiting, f"{len(waiting)} shards have no leader after node 4 was removed: {waiting[:1]}"


run_reproduction(reproduce)
