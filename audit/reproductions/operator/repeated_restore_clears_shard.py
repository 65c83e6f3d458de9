# test: pass
# test: pass --spawn
# test: race --concurrent
"""Repeating an interrupted restore must complete it, and lose nothing that the cluster has confirmed.

One node is down during the restore's final steps, so the other shards serve although the restore is unfinished. The
operator adds a shard, a client makes keyed calls from a session in it, and the restore is repeated. The keys must
still hold, and later messages from that shard must arrive.
With `--spawn` a component spawns into the added shard instead. The control adds the shard after the repetition, as does
an operator whose first `add-shard` is refused.
With `--concurrent` two simultaneous runs both request the one shard that the target lacks. They are killed in their
final steps, and the session is in the highest shard, which is surplus if each has added one.
That variant's control starts one run.
"""

import json
import signal
import sys
import time

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until
from support import create_root_reference as root
from vatwork import Client

ENTRIES = [f"payment {index}" for index in range(10)]
IS_CONCURRENT = "--concurrent" in sys.argv


def interrupt_final_steps(target, archive):
    leaders = [shard["leader"] for shard in target.get_status()["shards"]]
    node = min(set(leaders[2:]) - set(leaders[:2]))
    restore = target.start_command("restore", archive)

    def advance_restore():
        # The process is stopped during each check, so that it cannot finish meanwhile.
        restore.send_signal(signal.SIGCONT)
        time.sleep(0.01)
        restore.send_signal(signal.SIGSTOP)
        return "bind name" in target.run_command("audit").stdout

    assert wait_until(advance_restore, 200, 0)
    target.stop_nodes([node])
    restore.send_signal(signal.SIGCONT)
    assert wait_until(lambda: target.run_command("call", "ledger", "get_version").stdout == "1", 120)
    restore.kill()
    target.start_node(node)
    assert wait_until(lambda: "a restore is unfinished" in target.run_command("cluster", "status").stdout, 60)


def interrupt_concurrent_restores(target, archive):
    # While a node is down no shard can be added, so each run lists the shards before the other adds one.
    target.stop_nodes([3])
    time.sleep(10)
    restores = [target.start_command("restore", archive, "--timeout", 300) for _ in range(1 if IS_CONTROL else 2)]
    time.sleep(10)
    for restore in restores:
        restore.send_signal(signal.SIGSTOP)
    target.start_node(3)
    time.sleep(10)

    def advance_restores():
        # The processes are stopped during each check, so that they cannot finish meanwhile.
        for restore in restores:
            restore.send_signal(signal.SIGCONT)
            time.sleep(0.0005)
            restore.send_signal(signal.SIGSTOP)
        return "bind name" in target.run_command("audit").stdout and count_healthy_shards(target) >= 4

    assert wait_until(advance_restores, 200, 0), "missed trigger: the runs did not reach their final steps"
    for restore in restores:
        restore.kill()
        print(f"stderr={restore.communicate()[1]!r}")
    assert "restore a backup" not in target.run_command("audit").stdout, "missed trigger: the restore has finished"


def count_healthy_shards(target):
    return sum(row["shard"] > 0 and row["health"] == "healthy" for row in target.get_status()["shards"])


def add_shard(target, archive):
    """Returns the new shard, and whether the restore was repeated first."""
    addition = None if IS_CONTROL else target.run_command("cluster", "add-shard", "--json")
    is_finished = IS_CONTROL or "a restore is unfinished" in addition.stderr
    if is_finished:
        target.query_json("restore", archive)
        addition = target.run_command("cluster", "add-shard", "--json")
    assert addition.returncode == 0, addition.stderr
    (shard,) = json.loads(addition.stdout)["shards"]
    return shard, is_finished


def run_scenario():
    module, _ = build_agent()
    original = Cluster(node_count=1, shard_count=4 if IS_CONCURRENT else 1)
    module_hash = original.query_json("deploy", "ledger", module, "--shard", 1)["module"]
    for _ in range(0 if IS_CONCURRENT else 15):
        original.call_method("ledger", "store_blobs", count=2000, byte_count=3000)
    archive = original.root / "cluster.backup"
    original.query_json("backup", archive, "--rate", 500)
    original.stop_nodes()

    target = Cluster(replica_count=3 if IS_CONCURRENT else 1)
    if IS_CONCURRENT:
        interrupt_concurrent_restores(target, archive)
        print(target.run_command("cluster", "status").stdout)
        shard, is_finished = target.get_status()["shards"][-1]["shard"], False
    else:
        interrupt_final_steps(target, archive)
        shard, is_finished = add_shard(target, archive)
    if "--spawn" in sys.argv:
        target.call_method("ledger", "spawn_children", spawner={"$ref": "spawner"}, module=module_hash, count=8)
        assert wait_until(lambda: target.get_counters("ledger").get("spawned", 0) >= 6, 90)
        errors = [] if is_finished else [target.run_command("restore", archive).stderr for _ in range(2)]
        backup = target.run_command("backup", target.root / "next.backup", "--rate", 500)
        return backup.returncode == 0, f"the repetitions have {errors=}; backup: {backup.stderr}"

    keys = [f"invoice {index}" for index in range(5)]
    for key in keys:
        with Client(target.config_path) as client:
            session = client.open_session(shard=shard, key="payments", idle_timeout_s=3600)
            session.import_name("ledger").call_with_key(key, "record_entry", entry=key)
    if not is_finished:
        target.query_json("restore", archive)
    has_keys = any(row["key"] == "payments" for row in target.query_json("session", "list", "--shard", shard))
    target.query_json("deploy", "payer", module, "--shard", shard)
    for entry in ENTRIES:
        target.call_method("payer", "send_entries", target=root("ledger"), entries=[entry], exits=False)
    assert wait_until(lambda: ENTRIES[-1] in target.call_method("ledger", "get_log"), 90)
    log = target.call_method("ledger", "get_log")
    lost_entries = [entry for entry in ENTRIES if entry not in log]
    return has_keys and log == keys + ENTRIES, f"{has_keys=}; the last payment has arrived, and {lost_entries=}"


run_reproduction(run_scenario)
