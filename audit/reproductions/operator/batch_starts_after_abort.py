# test: race
"""After `rollout abort` has returned, only a batch that was in flight may complete.

A shard whose only target is upgraded becomes unavailable, so the command waits in a trap check, with every requested upgrade
recorded. The operator aborts the rollout, and the shard returns. The control kills the command before that.
"""

import signal
import time

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until

CHILD_COUNT = 1000


def run_scenario():
    old_module, new_module = build_agent()
    cluster = Cluster(node_count=3, shard_count=1, replica_count=1)
    cluster.query_json("cluster", "add-shard", "--dedicated", "--count", 2)
    module_hash = cluster.query_json("deploy", "hub", old_module)["module"]
    for _ in range(CHILD_COUNT // 500):
        cluster.call_method("hub", "spawn_children", spawner={"$ref": "spawner"}, module=module_hash, count=500)
    assert wait_until(lambda: cluster.get_counters("hub").get("spawned") == CHILD_COUNT, 120)
    for shard in (2, 3):
        cluster.query_json("deploy", f"target-{shard}", old_module, "--shard", shard)
    cluster.wait_until_healthy()
    leaders = [shard["leader"] for shard in cluster.get_status()["shards"]]
    unrelated_nodes = set(leaders[2:]) - set(leaders[:2])
    assert unrelated_nodes, f"missed trigger: {leaders=}"

    def count_upgrades():
        return cluster.query_json("rollout", "list")[0]["progress"]["upgraded_count"]

    # Compiles the module, so that no batch waits for that.
    cluster.query_json("rollout", "start", new_module, "--from", old_module, "--dry-run")
    start = cluster.start_command("rollout", "start", new_module, "--from", old_module, "--canary", 0)
    assert "Started rollout 1" in start.stderr.readline()
    # The first batch has a target of each shard.
    assert wait_until(lambda: count_upgrades() > 0, 60)
    cluster.signal_nodes(unrelated_nodes, signal.SIGSTOP)
    previous_count, recorded_count = None, count_upgrades()
    while recorded_count != previous_count:
        time.sleep(5)
        previous_count, recorded_count = recorded_count, count_upgrades()
    assert recorded_count < CHILD_COUNT, "missed trigger: the rollout has ended"
    targets = cluster.query_json("rollout", "abort", 1)["targets"]
    next_target = targets[recorded_count]["target"]["component"]
    time.sleep(3)
    assert cluster.call_method(next_target, "get_version") == 1, "missed trigger: a batch was in flight"
    if IS_CONTROL:
        start.kill()
    cluster.signal_nodes(unrelated_nodes, signal.SIGCONT)
    print(*start.communicate(timeout=60))
    upgraded_count = sum(row["incarnation"] > 1 for row in cluster.query_json("list"))
    return upgraded_count == recorded_count, f"{recorded_count=} 3 s after the abort; in the end {upgraded_count=}"


run_reproduction(run_scenario)
