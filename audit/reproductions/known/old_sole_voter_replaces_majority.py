# test: pass
"""An old sole voter must not displace its grown group once every node is reachable.

`set-replicas` rose from 1 to 3, and a majority acknowledged a write. All nodes stop. One starts first, on a disk from
before the growth; `--starts=N` times in all (default 1). The others then start. There is no partition, and no call
until all are up. The control keeps the node's current disk.
"""

import sys
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until


def reproduce():
    start_count = next((int(flag[9:]) for flag in sys.argv if flag.startswith("--starts=")), 1)
    cluster = Cluster(replica_count=1, shard_count=3)
    node = cluster.get_shard_status(1)["leader"]
    cluster.deploy_component("counter", COUNTER_V1)
    cluster.call_method("counter", "increment", amount=1)
    copy = cluster.copy_disk(node)
    cluster.query_json("cluster", "set-replicas", 3)
    assert cluster.wait_until_healthy(60)
    membership = "shard=1 voters={NodeId(1), NodeId(2), NodeId(3)}"
    logs = [cluster.get_log_path(peer) for peer in cluster.nodes]
    assert wait_until(lambda: all(membership in log.read_text() for log in logs), 60), "shard=1 did not grow"
    assert cluster.call_method("counter", "increment", amount=10) == 11
    time.sleep(5)
    for peer in cluster.nodes:
        cluster.pause_node(peer)
    for peer in cluster.nodes:
        cluster.stop_node(peer)
    if not IS_CONTROL:
        cluster.restore_disk(node, copy)
    for _ in range(start_count):
        cluster.stop_node(node)
        cluster.start_node(node)
        time.sleep(3)
    for peer in set(cluster.nodes) - {node}:
        cluster.start_node(peer)
    time.sleep(10)
    is_healthy = cluster.wait_until_healthy(40)
    cluster.print_status()
    answers = {peer: cluster.send_http(peer, "/v1/components/counter/call/get") for peer in cluster.nodes}
    for peer in cluster.nodes:
        if not cluster.is_running(peer):
            print(f"node={peer} exited: {cluster.get_log_path(peer).read_text()[-1500:]}")
    has_bug = any(answer != (200, {"result": 11}) for answer in answers.values()) or not is_healthy
    return has_bug, f"acknowledged total=11; is_healthy={is_healthy}; answers by node: {answers}"


run_reproduction(reproduce)
