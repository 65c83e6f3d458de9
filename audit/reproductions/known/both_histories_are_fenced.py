# test: pass
# test: pass --kill
"""Returning voters must not fence a follower of the history that fences them.

One survivor is forced, once, and its group grows to three voters. It runs throughout. One follower restarts while the
other is paused, so it is still recovering when the old voters return. No link is blocked. With `--kill` the other
follower is killed and started again instead. At the end the three voters restart. In the control the old voters return
after the follower has recovered.
"""

import signal
import sys
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

SHARD = 2
IS_KILLED = "--kill" in sys.argv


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
    shard = get_shard()
    restarted, other = (node for node in shard["replicas"] if node != shard["leader"])
    print(f"{control_nodes=}, {survivor=}, {old_voters=}, leader={shard['leader']}, {restarted=}, {other=}")

    def set_fault(is_active: bool) -> None:
        if IS_KILLED:
            (cluster.stop_node if is_active else cluster.start_node)(other)
        else:
            (cluster.pause_node if is_active else cluster.resume_node)(other)

    cluster.stop_node(restarted, signal.SIGTERM)
    set_fault(True)
    cluster.start_node(restarted)
    if IS_CONTROL:
        time.sleep(5)
        set_fault(False)
        time.sleep(5)
    for node in old_voters:
        cluster.start_node(node)
    time.sleep(5)
    set_fault(False)
    time.sleep(5)
    cluster.print_status()
    totals.append(increment_counter())
    print(f"before the restart: {totals=}, fenced_nodes={list_fenced_nodes()}")
    for node in shard["replicas"]:
        cluster.stop_node(node, signal.SIGTERM)
    for node in shard["replicas"]:
        cluster.start_node(node)
    time.sleep(10)
    totals.append(increment_counter())
    cluster.print_status()
    fenced_nodes = list_fenced_nodes()
    has_bug = totals != [1, 2, 3, 4, 5] or not set(fenced_nodes) <= set(old_voters)
    return has_bug, f"sequential increments returned {totals=}; {fenced_nodes=}, {old_voters=}"


run_reproduction(reproduce)
