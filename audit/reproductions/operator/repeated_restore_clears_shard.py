"""Repeating an interrupted restore must complete it, and lose nothing that the cluster has confirmed.

One node is down during the restore's final steps, so the other shards serve although the restore is unfinished. The
operator adds a shard, a client makes keyed calls from a session in it, and the restore is repeated. The keys must
still hold, and later messages from that shard must arrive.
With `--spawn` a component spawns into the added shard instead. The control adds the shard after the repetition, as does
an operator whose first `add-shard` is refused.
"""

import json
import signal
import sys
import time

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until
from support import create_root_reference as root
from vatwork import Client

ENTRIES = [f"payment {index}" for index in range(10)]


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


def run_scenario():
    module, _ = build_agent()
    original = Cluster(node_count=1, shard_count=1)
    module_hash = original.query_json("deploy", "ledger", module)["module"]
    for _ in range(15):
        original.call_method("ledger", "store_blobs", count=2000, byte_count=3000)
    archive = original.root / "cluster.backup"
    original.query_json("backup", archive, "--rate", 500)
    original.stop_nodes()

    target = Cluster(replica_count=1)
    interrupt_final_steps(target, archive)
    addition = None if IS_CONTROL else target.run_command("cluster", "add-shard", "--json")
    is_finished = IS_CONTROL or "a restore is unfinished" in addition.stderr
    if is_finished:
        target.query_json("restore", archive)
        addition = target.run_command("cluster", "add-shard", "--json")
    assert addition.returncode == 0, addition.stderr
    (shard,) = json.loads(addition.stdout)["shards"]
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
