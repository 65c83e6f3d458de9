# test: fail
# known issue: Lost data and wrong answers
# trigger: `#[on_restore]` fails in a component that an earlier trap had suspended
# effect: `queue` blames the earlier event, and `resume --skip` makes it a dead letter.
# avoid: Fix the hook, and do not skip.
"""After a restore hook has failed, `resume --skip` removes a `#[must_complete]` event that is not the cause.

The archive's escrow is suspended by a trap of `commit_trade`. After the restore, an upgrade fixes that method, and the
hook then fails. The control has no trap before the backup, so its `commit_trade` is only queued.
"""

from harness import IS_CONTROL, Cluster, build_escrow, run_and_print, run_reproduction

from audit.verdict import wait_until


def reproduce():
    modules = [build_escrow(), build_escrow("fixed")]
    original = Cluster(1, replica_count=1)
    original.deploy_component("escrow", modules[0])
    original.call_method("escrow", "set_failing", is_failing=True)
    if IS_CONTROL:
        original.query_json("suspend", "escrow")
    original.query_json("call", "escrow", "commit_trade", "--one-way")
    assert wait_until(lambda: "suspended" in original.run_command("list").stdout, 10)
    archive = original.scratch_directory / "archive.backup"
    original.query_json("backup", archive)
    original.stop_node(1)
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("restore", archive)
    cluster.query_json("upgrade", "escrow", modules[1])
    assert "restore hook" in run_and_print(cluster, "resume", "escrow").stderr
    run_and_print(cluster, "queue", "escrow")
    run_and_print(cluster, "resume", "escrow", "--skip")
    letters = cluster.query_json("dead-letters", "escrow")
    cluster.query_json("upgrade", "escrow", modules[1], '{"is_failing": false}')
    log = cluster.call_method("escrow", "get_log")
    return letters, f"log={log} letters={[(letter['entry_point'], letter['cause']) for letter in letters]}"


run_reproduction(reproduce)
