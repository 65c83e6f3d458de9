# test: race
"""A backup never holds an effect without its cause, and `rollout abort` is permanent.

A shard's leader pauses as the backup starts. Meanwhile an operator aborts a soaking rollout, and then records that in
`ledger`. If the archive has the record, it must have the abort. The control starts the backup after both.
"""

import signal

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until

from audit.cluster import SMALL_CONTROL_GROUP


def run_scenario():
    old_module, new_module = build_agent()
    cluster = Cluster(node_count=6, node_flags=SMALL_CONTROL_GROUP, shard_count=2)
    names = ["ledger", *(f"worker-{index}" for index in range(7))]
    for name in names:
        cluster.query_json("deploy", name, old_module, "--shard", 1)
    cluster.start_command("rollout", "start", new_module, "--from", old_module, "--soak", "5min")
    assert wait_until(lambda: "soaking" in cluster.run_command("rollout", "status", 1).stdout, 60)
    *other_shards, shard = cluster.get_status()["shards"]
    assert all(set(other["replicas"]).isdisjoint(shard["replicas"]) for other in other_shards)
    archive = cluster.root / "cluster.backup"
    if not IS_CONTROL:
        cluster.signal_nodes([shard["leader"]], signal.SIGSTOP)
        backup = cluster.start_command("backup", archive)
        assert wait_until(lambda: list(cluster.root.glob("vatwork-partial-*")), 20, 0.005)
    cluster.query_json("rollout", "abort", 1)
    cluster.call_method("ledger", "record_entry", entry="rollout 1 is aborted")
    if IS_CONTROL:
        backup = cluster.start_command("backup", archive)
    print(*backup.communicate(timeout=120))
    assert backup.returncode == 0
    cluster.stop_nodes()

    target = Cluster(node_count=1)
    target.query_json("restore", archive)
    entries = target.call_method("ledger", "get_log")
    assert entries, "missed trigger: the cut preceded the entry"
    has_audit_record = "abort rollout=1" in target.run_command("audit").stdout
    status = target.run_command("rollout", "status", 1).stdout.partition(":")[0]
    return "aborted" in status, f"the restored cluster has {entries=}, {has_audit_record=} and {status=}"


run_reproduction(run_scenario)
