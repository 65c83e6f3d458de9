# test: fail
# known issue: Lost data and wrong answers
# trigger: The control group and a shard have each been forced before. The shard is forced again, and voters that had
#   replaced the survivor return while it restarts
# effect: They [fence the survivor](journal/bugs/forced-control-omits-recovery.md), and serve without its confirmed
#   writes.
# avoid: Wipe the old voters before they start again.
"""Old voters must not serve after a forced recovery, although the control group was forced in an earlier incident.

In the first incident the shard and the control group are forced. The lost nodes are wiped, and the cluster is healthy again.
In the second the control group keeps its quorum, and one survivor of the shard is forced and confirms writes. The old
voters, which had replaced it, return while it restarts. With `--control` the first incident spares the control group.
"""

import signal
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

SHARD = 2


def reproduce() -> tuple[bool, str]:
    cluster = Cluster(7, shard_count=2)
    cluster.deploy_component("counter", COUNTER_V1, SHARD)

    def get_shard(shard: int) -> dict:
        return (cluster.get_status() or {"shards": [{}] * (SHARD + 1)})["shards"][shard]

    def force_shard(shard: int, node: int) -> None:
        command = ("cluster", "force-recover", shard, node, "--accept-data-loss")
        assert wait_until(lambda: cluster.run_command(*command).exit_code == 0, 60, 1)

    def recover_from_loss(shard: int) -> None:
        replicas = [get_shard(other)["replicas"] for other in range(SHARD + 1)]
        lost_nodes = set(sorted(replicas[shard], key=lambda node: sum(node in nodes for nodes in replicas))[:2])
        for node in lost_nodes:
            cluster.stop_node(node)
        for other, nodes in enumerate(replicas):
            if len(remaining_nodes := set(nodes) - lost_nodes) == 1:
                assert other != 0 or not IS_CONTROL, "missed trigger: the control group lost its quorum"
                force_shard(other, *remaining_nodes)
        cluster.call_method("counter", "increment", amount=0)
        for node in lost_nodes:
            cluster.wipe_node(node)
            cluster.start_node(node)
        assert cluster.wait_until_healthy(120)
        time.sleep(3)

    time.sleep(3)  # Each node stores the cluster map.
    for shard in [SHARD] if IS_CONTROL else [0, SHARD]:
        recover_from_loss(shard)
    cluster.print_status()
    survivor = next(node for node in get_shard(SHARD)["replicas"] if node not in get_shard(0)["replicas"])

    def has_replaced_survivor() -> bool:
        shard = get_shard(SHARD)
        return shard.get("health") == "healthy" and survivor not in shard["replicas"]

    cluster.stop_node(survivor)
    assert wait_until(has_replaced_survivor, 90, 1)
    time.sleep(2)
    old_voters, control_nodes = get_shard(SHARD)["replicas"], get_shard(0)["replicas"]
    print(f"{control_nodes=}, {survivor=}, {old_voters=}")
    assert len(set(old_voters) & set(control_nodes)) < 2, "missed trigger: the control group would lose its quorum"
    for node in old_voters:
        cluster.stop_node(node)
    cluster.start_node(survivor)
    force_shard(SHARD, survivor)
    totals = [cluster.call_method("counter", "increment", amount=1) for _ in range(5)]
    cluster.stop_node(survivor, signal.SIGTERM)
    for node in [*old_voters, survivor]:
        cluster.start_node(node)
    time.sleep(10)
    cluster.print_status()
    totals += [cluster.call_method("counter", "increment", amount=1) for _ in range(3)]
    return totals != list(range(1, len(totals) + 1)), f"sequential increments returned {totals=}"


run_reproduction(reproduce)
