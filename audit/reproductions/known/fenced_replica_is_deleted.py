# test: pass
"""A fenced replica must keep its data until the operator has chosen a history, wherever the serving replicas move.

The fenced nodes are stopped, as docs/operations.md says. The forced survivor's node is drained meanwhile, and they start
again. They hold the only copy of confirmed writes. The control leaves out the drain.
"""

import signal
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

SHARD = 2


def reproduce() -> tuple[bool, str]:
    cluster = Cluster(7, shard_count=2)
    cluster.deploy_component("counter", COUNTER_V1, SHARD)
    control_nodes, nodes = (cluster.get_shard_status(shard)["replicas"] for shard in (0, SHARD))
    survivor = next(node for node in nodes if node not in control_nodes)

    def get_shard() -> dict:
        return (cluster.get_status() or {"shards": [{}] * (SHARD + 1)})["shards"][SHARD]

    def is_healthy_without(node: int | None) -> bool:
        shard = get_shard()
        return shard.get("health") == "healthy" and node not in shard["replicas"]

    def list_nodes_with_log_line(text: str) -> list[int]:
        return [node for node in old_voters if text in cluster.get_log_path(node).read_text()]

    time.sleep(3)  # Each node stores the cluster map.
    cluster.stop_node(survivor)
    assert wait_until(lambda: is_healthy_without(survivor), 90, 1)
    assert cluster.call_method("counter", "increment", amount=100) == 100
    time.sleep(2)
    old_voters = get_shard()["replicas"]
    for node in old_voters:
        cluster.stop_node(node)
    cluster.start_node(survivor)
    command = ("cluster", "force-recover", SHARD, survivor, "--accept-data-loss")
    assert wait_until(lambda: cluster.run_command(*command).exit_code == 0, 60, 1)
    assert cluster.call_method("counter", "increment", amount=1) == 1
    for node in old_voters:
        cluster.start_node(node)
    assert wait_until(lambda: list_nodes_with_log_line("fencing a replica") == old_voters, 20)
    for node in old_voters:
        cluster.stop_node(node, signal.SIGTERM)
    assert wait_until(lambda: is_healthy_without(None), 90, 1)
    if not IS_CONTROL:
        cluster.query_json("cluster", "drain", survivor)
        assert wait_until(lambda: is_healthy_without(survivor), 60, 1)
    for node in old_voters:
        cluster.start_node(node)
    time.sleep(5)
    cluster.print_status()
    deleting_nodes = list_nodes_with_log_line(f"deleting a replica that was removed from its group shard={SHARD}")
    return bool(deleting_nodes), f"{survivor=}, {old_voters=}, {deleting_nodes=}"


run_reproduction(reproduce)
