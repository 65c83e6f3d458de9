# test: pass
"""Voters that return after their group was forced twice more must be rebuilt, because their history has not diverged.

Every forced recovery names node 1. Nodes 2 and 3 confirm nothing without it.
With `--control` node 1 resumes by `vouch` after its restart, instead of by a third forced recovery.
"""

import signal
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    cluster = Cluster(3)
    cluster.deploy_component("counter", COUNTER_V1)
    totals = []

    def run_override(*arguments: object) -> None:
        command = ("cluster", *arguments, "--accept-data-loss")
        assert wait_until(lambda: cluster.run_command(*command).exit_code == 0, 60, 1)

    def force_shards() -> None:
        for shard in (0, 1):
            run_override("force-recover", shard, 1)
        totals.append(cluster.call_method("counter", "increment", amount=1))

    time.sleep(3)  # Each node stores the cluster map.
    for node in (2, 3):
        cluster.stop_node(node)
    force_shards()
    for node in (2, 3):
        cluster.wipe_node(node)
        cluster.start_node(node)
    assert cluster.wait_until_healthy(120)
    time.sleep(3)
    for node in (2, 3):
        cluster.stop_node(node)
    force_shards()
    cluster.stop_node(1, signal.SIGTERM)
    cluster.start_node(1)
    time.sleep(3)
    if IS_CONTROL:
        run_override("vouch", 1)
    else:
        force_shards()
    for node in (2, 3):
        cluster.start_node(node)
    is_healthy = cluster.wait_until_healthy(20)
    cluster.print_status()
    fenced_count = sum("is fenced" in warning for warning in cluster.get_status()["warnings"])
    return not is_healthy or fenced_count > 0, f"{is_healthy=}, {fenced_count=}, {totals=}"


run_reproduction(reproduce)
