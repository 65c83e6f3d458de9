# test: pass
# test: pass --no-traps
"""After `resume --force`, a rollout must halt at the next trap, also if the canary that trapped first is lost.

That canary traps 20 times, and its shard is then replaced. The other canary traps 3 times. The control loses no shard.
With `--no-traps` no canary traps, and the loss alone must halt the rollout. Its control must complete.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until

from audit.cluster import SMALL_CONTROL_GROUP


def replace_second_shard(cluster):
    *other_shards, shard = cluster.get_status()["shards"]
    assert all(set(other["replicas"]).isdisjoint(shard["replicas"]) for other in other_shards)
    survivor, *lost_nodes = sorted(shard["replicas"], key=lambda node: node == shard["leader"])
    cluster.stop_nodes([survivor])
    cluster.call_method(
        "remote", "send_entries", target=create_root_reference("first"), entries=["lost commit"], exits=False
    )
    assert wait_until(lambda: cluster.call_method("first", "get_log"), 20)
    cluster.stop_nodes(lost_nodes)
    cluster.start_node(survivor)
    cluster.recover_cluster(lost_nodes)
    assert wait_until(lambda: "replace-shards" in cluster.run_command("cluster", "status").stdout, 30)
    cluster.query_json("cluster", "replace-shards", 2, "--accept-data-loss")


def run_scenario():
    old_module, new_module = build_agent()
    cluster = Cluster(node_count=6, node_flags=SMALL_CONTROL_GROUP, shard_count=2)
    for name, shard in (("first", 1), ("remote", 2), ("last", 1)):
        cluster.query_json("deploy", name, old_module, "--shard", shard)

    def is_soaking():
        return "soaking" in cluster.run_command("rollout", "status", 1).stdout

    def cause_traps(name, count):
        for _ in range(count):
            assert "defect of version 2" in cluster.run_command("call", name, "trap_in_v2").stderr

    start = cluster.start_command("rollout", "start", new_module, "--from", old_module, "--canary", 2, "--soak", "60s")
    assert wait_until(is_soaking, 60)
    has_traps = "--no-traps" not in sys.argv
    if not has_traps:
        start.kill()
    else:
        cause_traps("remote", 20)
        assert start.wait(60) == 1
        resumption = cluster.start_command("rollout", "resume", 1, "--force")
        assert wait_until(is_soaking, 20)
        resumption.kill()
    if not IS_CONTROL:
        replace_second_shard(cluster)
    cause_traps("first", 3 if has_traps else 0)
    resumption = cluster.start_command("rollout", "resume", 1)
    while resumption.poll() is None:
        cluster.call_method("first", "get_version")  # A soak needs deliveries.
        time.sleep(1)
    version = cluster.call_method("last", "get_version")
    reason = cluster.query_json("rollout", "status", 1)["rollout"]["halt_reason"] or ""
    is_halted = version == 1 and (has_traps or "loss_count=1" in reason)
    return (
        version == 2 if IS_CONTROL and not has_traps else is_halted,
        f"exit_code={resumption.returncode}, halt_reason={reason!r}, the last target has version={version}",
    )


run_reproduction(run_scenario)
