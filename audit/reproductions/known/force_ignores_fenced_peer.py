# test: pass
"""`force-recover` must refuse a survivor if a reachable replica of the same history has a newer log.

Of the voters that had replaced a forced survivor, one has missed 10 confirmed writes. Another returns and is fenced.
The forced survivor is then lost, and the lagging voter returns. Its status asks for `force-recover`.
With `--control` the newer voter returns only after the survivor is lost, so it is not fenced.
"""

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

    def has_replaced_survivor() -> bool:
        shard = get_shard()
        return shard.get("health") == "healthy" and survivor not in shard["replicas"]

    def list_replicas() -> dict[int, dict]:
        statuses = [node["status"] for node in cluster.get_status()["nodes"] if node["status"]]
        return {
            status["node"]: replica
            for status in statuses
            for replica in status["replicas"]
            if replica["shard"] == SHARD
        }

    def force_shard(node: int):
        return cluster.run_command("cluster", "force-recover", SHARD, node, "--accept-data-loss")

    time.sleep(3)  # Each node stores the cluster map.
    cluster.stop_node(survivor)
    assert wait_until(has_replaced_survivor, 90, 1)
    time.sleep(2)
    lagging_voter, newer_voter, lost_voter = get_shard()["replicas"]
    print(f"{control_nodes=}, {survivor=}, {lagging_voter=}, {newer_voter=}, {lost_voter=}")
    cluster.stop_node(lagging_voter)
    totals = [cluster.call_method("counter", "increment", amount=1) for _ in range(10)]
    for node in (newer_voter, lost_voter):
        cluster.stop_node(node)
    cluster.start_node(survivor)
    assert wait_until(lambda: force_shard(survivor).exit_code == 0, 60, 1)
    cluster.call_method("counter", "increment", amount=0)
    if not IS_CONTROL:
        cluster.start_node(newer_voter)
        assert wait_until(lambda: "is fenced" in (list_replicas().get(newer_voter, {}).get("waiting_for") or ""), 90)
    for node in set(list_replicas()) - {newer_voter}:
        print(f"stopping {node=}")
        cluster.stop_node(node)
    if IS_CONTROL:
        cluster.start_node(newer_voter)
    cluster.start_node(lagging_voter)
    time.sleep(5)
    cluster.print_status()
    print({node: (replica["last_term"], replica["last_index"]) for node, replica in list_replicas().items()})
    result = force_shard(lagging_voter)
    print(result)
    if result.exit_code != 0:
        assert "has a newer log" in result.stderr
        assert force_shard(newer_voter).exit_code == 0
    totals.append(cluster.call_method("counter", "increment", amount=1))
    return totals != list(range(1, 12)), f"exit_code={result.exit_code}, and sequential increments returned {totals=}"


run_reproduction(reproduce)
