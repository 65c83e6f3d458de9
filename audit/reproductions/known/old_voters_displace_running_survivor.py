# test: pass
"""Returning voters must not displace a forced history whose survivor runs, but has no quorum for a moment.

One survivor is forced, once, and its group grows to three voters. The survivor runs throughout. The other two are
killed, and the old voters return before they do. No link is blocked. In the control the old voters return last.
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

    def is_healthy_without(excluded_nodes: list[int]) -> bool:
        shard = get_shard()
        return shard.get("health") == "healthy" and not set(excluded_nodes) & set(shard["replicas"])

    def increment_counter() -> int | None:
        result = cluster.run_command("call", "counter", "increment", '{"amount": 1}', "--timeout", 10)
        return result.parse_json() if result.exit_code == 0 else None

    def list_fenced_nodes() -> list[int]:
        warnings = (cluster.get_status() or {}).get("warnings", [])
        return [node for node in cluster.nodes if any(f"node={node}: shard={SHARD} " in text for text in warnings)]

    time.sleep(3)  # Each node stores the cluster map.
    cluster.stop_node(survivor)
    assert wait_until(lambda: is_healthy_without([survivor]), 90, 1)
    time.sleep(2)
    old_voters = get_shard()["replicas"]
    for node in old_voters:
        cluster.stop_node(node)
    cluster.start_node(survivor)
    command = ("cluster", "force-recover", SHARD, survivor, "--accept-data-loss")
    assert wait_until(lambda: cluster.run_command(*command).exit_code == 0, 60, 1)
    assert wait_until(lambda: is_healthy_without(old_voters), 90, 1)
    totals = [increment_counter() for _ in range(3)]
    followers = [node for node in get_shard()["replicas"] if node != survivor]
    print(f"{control_nodes=}, {survivor=}, {old_voters=}, {followers=}")
    for node in followers:
        cluster.stop_node(node)
    cluster.run_command("call", "counter", "increment", '{"amount": 0}', "--timeout", 8)
    for group in (followers, old_voters) if IS_CONTROL else (old_voters, followers):
        for node in group:
            cluster.start_node(node)
        time.sleep(7)
    totals += [increment_counter() for _ in range(2)]
    cluster.print_status()
    return totals != [1, 2, 3, 4, 5], f"sequential increments returned {totals=}; {list_fenced_nodes()=}, {survivor=}"


run_reproduction(reproduce)
