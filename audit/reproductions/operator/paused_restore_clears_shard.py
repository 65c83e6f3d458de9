# test: race
"""A `restore` that resumes after another run has finished must not clear a shard that was added since.

The first run is paused as soon as it has begun. The control kills it instead of resuming it.
"""

import signal
import time

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until
from vatwork import Client


def run_scenario():
    module, _ = build_agent()
    original, target = Cluster(node_count=1), Cluster(node_count=1)
    original.query_json("deploy", "ledger", module)
    archive = original.root / "cluster.backup"
    original.query_json("backup", archive)
    restore = target.start_command("restore", archive)

    def advance_restore():
        # The process is stopped during each check, so that it cannot list the shards meanwhile.
        restore.send_signal(signal.SIGCONT)
        time.sleep(0.0005)
        restore.send_signal(signal.SIGSTOP)
        return restore.poll() is not None or "a restore is unfinished" in target.run_command("cluster", "status").stdout

    assert wait_until(advance_restore, 200, 0), "missed trigger: the restore has not begun"
    repetition = target.run_command("restore", archive)
    assert "has finished already" not in repetition.stderr, "missed trigger: the first run has finished"
    assert repetition.returncode == 0, repetition.stderr
    (shard,) = target.query_json("cluster", "add-shard")["shards"]
    with Client(target.config_path) as client:
        session = client.open_session(shard=shard, key="payments", idle_timeout_s=3600)
        session.import_name("ledger").call_with_key("invoice", "record_entry", entry="invoice")
    restore.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    _, stderr = restore.communicate(timeout=120)
    has_session = any(row["key"] == "payments" for row in target.query_json("session", "list", "--shard", shard))
    return has_session, f"{has_session=}; the first run has exit_code={restore.returncode} {stderr=}"


run_reproduction(run_scenario)
