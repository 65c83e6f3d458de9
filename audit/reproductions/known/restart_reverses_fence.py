# test: pass
# test: pass --placed
# test: pass --before-contact
"""A restart must not make a fenced history serve again, and fence the one that has confirmed writes since.

One survivor is forced, once. It had been replaced while it was down, so the returning voters are fenced. Every node is
then stopped with SIGTERM and started again. No link is ever blocked. The control leaves out that restart.
With `--before-contact` only the survivor restarts, and the old voters return meanwhile, so no fence has been set.
With `--placed` the old voters return only once the shard's placement includes the survivor.
"""

import signal
import sys
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction, wait_until

SHARD = 2
IS_BEFORE_CONTACT = "--before-contact" in sys.argv and not IS_CONTROL


def reproduce() -> tuple[bool, str]:
    cluster = Cluster(7, shard_count=2)
    cluster.deploy_component("counter", COUNTER_V1, SHARD)
    control_nodes, nodes = (cluster.get_shard_status(shard)["replicas"] for shard in (0, SHARD))
    survivor = next(node for node in nodes if node not in control_nodes)

    def get_shard() -> dict:
        return (cluster.get_status() or {"shards": [{}] * (SHARD + 1)})["shards"][SHARD]

    def count_fenced_replicas() -> int:
        return sum("is fenced" in warning for warning in (cluster.get_status() or {}).get("warnings", []))

    def has_replaced_survivor() -> bool:
        shard = get_shard()
        return shard.get("health") == "healthy" and survivor not in shard["replicas"]

    time.sleep(3)  # Each node stores the cluster map.
    cluster.stop_node(survivor)
    assert wait_until(has_replaced_survivor, 90, 1)
    time.sleep(2)
    old_voters = get_shard()["replicas"]
    print(f"{control_nodes=}, {nodes=}, {survivor=}, {old_voters=}")
    for node in old_voters:
        cluster.stop_node(node)
    cluster.start_node(survivor)
    command = ("cluster", "force-recover", SHARD, survivor, "--accept-data-loss")
    assert wait_until(lambda: cluster.run_command(*command).exit_code == 0, 60, 1)
    totals = [cluster.call_method("counter", "increment", amount=1) for _ in range(5)]
    if "--placed" in sys.argv:
        assert wait_until(lambda: survivor in get_shard().get("replicas", []), 90, 1)
    if IS_BEFORE_CONTACT:
        cluster.stop_node(survivor, signal.SIGTERM)
        for node in [*old_voters, survivor]:
            cluster.start_node(node)
    else:
        for node in old_voters:
            cluster.start_node(node)
        if not wait_until(lambda: count_fenced_replicas() == len(old_voters), 90, 1):
            cluster.print_status()
            return True, f"status names only {count_fenced_replicas()} of {old_voters=} as fenced"
        cluster.print_status()
        totals += [cluster.call_method("counter", "increment", amount=1) for _ in range(5)]
    if not IS_CONTROL and not IS_BEFORE_CONTACT:
        for node in cluster.nodes:
            cluster.stop_node(node, signal.SIGTERM)
        for node in cluster.nodes:
            cluster.start_node(node)
    time.sleep(10)
    cluster.print_status()
    totals += [cluster.call_method("counter", "increment", amount=1) for _ in range(3)]
    for node in cluster.nodes:
        lines = cluster.get_log_path(node).read_text().splitlines(True)
        print(f"{node=}", *(line for line in lines if "diverged" in line or "deleting" in line))
    fenced_count = count_fenced_replicas()
    is_correct = totals == list(range(1, len(totals) + 1)) and fenced_count == len(old_voters)
    return not is_correct, f"sequential increments returned {totals=}, and status names {fenced_count=}"


run_reproduction(reproduce)
