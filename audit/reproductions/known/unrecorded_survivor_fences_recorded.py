# test: fail
# known issue: Lost data and wrong answers
# trigger: A survivor is forced while it is cut off, and is then paused. Another is forced, and the map records it. The
#   first resumes
# effect: The first [can fence the second](journal/bugs/unrecorded-survivor-fences-recorded.md), and serves without its
#   confirmed writes.
# avoid: Stop the first survivor before you force another.
"""A survivor whose forced recovery the map never recorded must not fence the one that it has recorded.

The first survivor is cut off while it is forced, and is then paused. It confirms no write. The control group keeps its
quorum, and records the second survivor. With `--control` the first survivor is not cut off, so it is recorded too.
"""

import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

PATH = "/v1/components/counter/call/increment"
CONTACT_DURATION_S = 10
SHARD = 2


def reproduce() -> tuple[bool, str]:
    cluster = Cluster(6, shard_count=2, has_proxy=True)
    cluster.deploy_component("counter", COUNTER_V1, SHARD)
    control_nodes, nodes = (cluster.get_shard_status(shard)["replicas"] for shard in (0, SHARD))
    assert set(control_nodes).isdisjoint(nodes), f"{control_nodes=}, {nodes=}"
    # The higher node ID has the priority among equal counts.
    lost_node, second_survivor, first_survivor = sorted(nodes)

    def force_shard(node: int) -> None:
        command = ("cluster", "force-recover", SHARD, node, "--accept-data-loss")
        assert wait_until(lambda: cluster.run_command(*command).exit_code == 0, 60, 1)

    time.sleep(3)  # Each node stores the cluster map.
    for node in (lost_node, second_survivor):
        cluster.stop_node(node)
    if not IS_CONTROL:
        cluster.partition_nodes([first_survivor])
    force_shard(first_survivor)
    time.sleep(2)
    cluster.pause_node(first_survivor)
    cluster.start_node(second_survivor)
    force_shard(second_survivor)
    totals = [cluster.call_method("counter", "increment", amount=1) for _ in range(10)]
    cluster.block_directions([])
    cluster.resume_node(first_survivor)
    time.sleep(CONTACT_DURATION_S)
    cluster.print_status()
    for node in cluster.list_reachable_nodes():
        status, body = cluster.send_http(node, PATH, {"amount": 1}, timeout_s=3)
        totals.append(body["result"] if status == 200 else None)
        lines = cluster.get_log_path(node).read_text().splitlines(True)
        print(f"{node=}", *(line for line in lines if "forc" in line or "diverged" in line))
    return totals != list(range(1, len(totals) + 1)), f"sequential increments returned {totals=}"


run_reproduction(reproduce)
