# test: pass
# test: pass --reverse
# test: pass --reverse --paused
"""A forced survivor that was stopped before another was forced must not delete that one's replica when it restarts.

The second survivor's log is shorter than the first's. No link is ever blocked, and the control group keeps its majority.
With --control the first survivor is not forced. With --reverse it has the higher node ID, and so the priority.
With --paused it is only paused, so that both survivors lead when they meet.
"""

import sys
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

PATH = "/v1/components/counter/call/increment"
CONTACT_DURATION_S = 15
SHARD = 2
IS_PAUSED = "--paused" in sys.argv and not IS_CONTROL


def reproduce() -> tuple[bool, str]:
    cluster = Cluster(6, shard_count=2)
    cluster.deploy_component("counter", COUNTER_V1, SHARD)
    control_nodes, nodes = (cluster.get_shard_status(shard)["replicas"] for shard in (0, SHARD))
    print(f"{control_nodes=}, {nodes=}")
    assert 2 * len(set(control_nodes) - set(nodes)) > len(control_nodes)
    lost_node = cluster.get_shard_status(SHARD)["leader"]
    first_survivor, second_survivor = sorted(set(nodes) - {lost_node}, reverse="--reverse" in sys.argv)

    def force_shard(node: int) -> None:
        command = ("cluster", "force-recover", SHARD, node, "--accept-data-loss")
        assert wait_until(lambda: cluster.run_command(*command).exit_code == 0, 60, 1)

    time.sleep(3)  # Each node stores the cluster map.
    cluster.stop_node(second_survivor)
    for _ in range(200):
        assert cluster.send_http(lost_node, PATH, {"amount": 0})[0] == 200
    cluster.stop_node(lost_node)
    if not IS_CONTROL:
        force_shard(first_survivor)
        cluster.call_method("counter", "increment", amount=0)
        time.sleep(2)
    (cluster.pause_node if IS_PAUSED else cluster.stop_node)(first_survivor)
    cluster.start_node(second_survivor)
    force_shard(second_survivor)
    totals = [cluster.call_method("counter", "increment", amount=1) for _ in range(10)]
    (cluster.resume_node if IS_PAUSED else cluster.start_node)(first_survivor)
    time.sleep(CONTACT_DURATION_S)
    cluster.print_status()
    for node in cluster.list_reachable_nodes():
        status, body = cluster.send_http(node, PATH, {"amount": 1}, timeout_s=3)
        print(f"{node=}, {first_survivor=}, {second_survivor=}, {status=}, {body=}")
        totals.append(body["result"] if status == 200 else None)
    for node in (first_survivor, second_survivor):
        print(*(line for line in cluster.get_log_path(node).read_text().splitlines(True) if f"shard={SHARD}" in line))
    return totals != list(range(1, len(totals) + 1)), f"sequential increments returned {totals=}"


run_reproduction(reproduce)
