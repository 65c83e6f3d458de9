# test: pass
"""A stopped survivor's cluster map must not supersede the later survivor, which has confirmed writes since.

Two of three nodes are down. Both shards are forced on node 1, and again after it has restarted. Node 1 is then stopped,
as the manual requires, and both shards are forced on node 2. No link is ever blocked, and node 3 never returns.
With `--control` node 1 resumes by `vouch` after its restart, so each node is forced once.
"""

import signal
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

PATH = "/v1/components/counter/call/increment"
CONTACT_DURATION_S = 10


def reproduce() -> tuple[bool, str]:
    cluster = Cluster(3)
    cluster.deploy_component("counter", COUNTER_V1)

    def run_override(*arguments: object) -> None:
        command = ("cluster", *arguments, "--accept-data-loss")
        assert wait_until(lambda: cluster.run_command(*command).exit_code == 0, 60, 1)

    def force_shards(node: int) -> None:
        for shard in (0, 1):
            run_override("force-recover", shard, node)

    time.sleep(3)  # Each node stores the cluster map.
    for node in (2, 3):
        cluster.stop_node(node)
    force_shards(1)
    cluster.call_method("counter", "increment", amount=0)
    cluster.stop_node(1, signal.SIGTERM)
    cluster.start_node(1)
    time.sleep(3)
    if IS_CONTROL:
        run_override("vouch", 1)
    else:
        force_shards(1)
    cluster.call_method("counter", "increment", amount=0)
    time.sleep(1)
    cluster.stop_node(1, signal.SIGTERM)
    cluster.start_node(2)
    force_shards(2)
    totals = [cluster.call_method("counter", "increment", amount=1) for _ in range(10)]
    time.sleep(3)
    cluster.start_node(1)
    time.sleep(CONTACT_DURATION_S)
    cluster.print_status()
    for node in (1, 2):
        status, body = cluster.send_http(node, PATH, {"amount": 1}, timeout_s=5)
        print(f"{node=}, {status=}, {body=}")
        totals.append(body["result"] if status == 200 else None)
        lines = cluster.get_log_path(node).read_text().splitlines(True)
        print(*(line for line in lines if "WARN" in line or "ERROR" in line))
    if None in totals:
        print(cluster.run_command("cluster", "vouch", 1, "--accept-data-loss"))
        status, body = cluster.send_http(1, PATH, {"amount": 1})
        totals.append(body["result"] if status == 200 else None)
    return totals != list(range(1, len(totals) + 1)), f"sequential increments returned {totals=}"


run_reproduction(reproduce)
