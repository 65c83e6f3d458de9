# test: pass
"""`backup` must fail while the shards are unavailable because a restore is unfinished.

The restore is interrupted, and a scheduled backup of the target runs before the restore is repeated. That archive is
then restored. The control lets the first restore finish.
"""

import time

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until

ENTRY_COUNT = 400


def run_scenario():
    module, _ = build_agent()
    original = Cluster(node_count=1, shard_count=1)
    for name in ("filler", "ledger"):
        original.query_json("deploy", name, module)
    for _ in range(15):
        original.call_method("filler", "store_blobs", count=2000, byte_count=3000)
    original.query_json(
        "call",
        "filler",
        "send_entries",
        {"target": {"$ref": "root:ledger"}, "entries": ["payment"] * ENTRY_COUNT, "exits": False},
    )
    assert wait_until(lambda: len(original.call_method("ledger", "get_log")) == ENTRY_COUNT, 20)
    first_archive, second_archive = original.root / "first.backup", original.root / "second.backup"
    expected_row_count = original.query_json("backup", first_archive, "--rate", 500)["row_count"]
    original.stop_nodes()

    target = Cluster(node_count=1, shard_count=1)
    restore = target.start_command("restore", first_archive)
    if not IS_CONTROL:
        target.interrupt_restore(restore)
    assert (restore.wait(120) == 0) == IS_CONTROL
    print(target.run_command("cluster", "status").stdout)
    backup = target.run_command("backup", second_archive, "--rate", 500, "--timeout", 10)
    print(backup.stdout, backup.stderr, f"(the first archive has row_count={expected_row_count})")
    if backup.returncode != 0:
        assert not IS_CONTROL
        return True, "the backup was refused"
    target.stop_nodes()

    final = Cluster(node_count=1, shard_count=1)
    final.query_json("restore", second_archive)
    result = final.run_command("call", "ledger", "get_log", "--timeout", 20)
    time.sleep(1)
    entry_count = result.stdout.count("payment")
    return entry_count == ENTRY_COUNT, (
        f"backup and restore succeeded; the ledger answers with exit_code={result.returncode} and entry_count={entry_count} "
        f"of {ENTRY_COUNT}; exited_nodes={final.list_exited_nodes()} {result.stderr}"
    )


run_reproduction(run_scenario)
