# test: pass
# test: pass --paused
"""Two voters return after `cluster recover` has left the third, and reach it only later. No acknowledged write may be lost.

They restart on their old disks. With `--paused` their processes were only paused. In the control they do not return.
"""

import sys
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

SURVIVOR, LOST_NODES = 3, (1, 2)
PATH = "/v1/components/counter/call/increment"


def reproduce():
    cluster, totals, is_paused = Cluster(has_proxy=True), [], "--paused" in sys.argv
    cluster.deploy_component("counter", COUNTER_V1)
    time.sleep(3)  # Each node stores the cluster map.
    for node in LOST_NODES:
        (cluster.pause_node if is_paused else cluster.stop_node)(node)
    tokens = dict.fromkeys(LOST_NODES, cluster.token)  # The recovery revokes it.
    cluster.recover_cluster(LOST_NODES)
    assert wait_until(lambda: cluster.send_http(SURVIVOR, PATH, {"amount": 0})[0] == 200, 60)
    cluster.partition_nodes([SURVIVOR])
    for node in () if IS_CONTROL else LOST_NODES:
        (cluster.resume_node if is_paused else cluster.start_node)(node)
    for _ in range(2):
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            responses = [
                cluster.send_http(node, PATH, {"amount": 1}, token=tokens.get(node), timeout_s=1)
                for node in cluster.nodes
            ]
            totals += [body["result"] for status, body in responses if status == 200]
            time.sleep(0.2)
        cluster.block_directions([])
    totals.append(cluster.call_method("counter", "increment", amount=1))
    repeat_count = len(totals) - len(set(totals))
    return repeat_count, f"{repeat_count} of {len(totals)} increments returned the total of another"


run_reproduction(reproduce)
