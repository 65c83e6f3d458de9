# test: fail
# known issue: Hangs and crashes
# trigger: A rollout is read during an unfinished restore
# effect: Two of three nodes abort. After `rollout rollback`, the restore cannot be repeated.
# avoid: Finish the restore first.
"""`rollout status` during an unfinished restore aborts the control group's leader, and then its successors.

The archive has six rollouts of 150 accounts. The restore is killed once the new cluster lists them. With `--rollback` the command is `rollout rollback`,
whose driver aborts each leader again after a restart. The control finishes the restore first.
"""

import json
import signal
import sys
import time

from harness import IS_CONTROL, Cluster, build_escrow, build_release, list_panics, run_and_print, run_reproduction

from audit.verdict import wait_until

ACCOUNT_COUNT, ROLLOUT_COUNT = 150, 6


def create_archive():
    modules = [build_release(1), build_release(2)]
    original = Cluster(1, replica_count=1)
    original.deploy_component("spawner", build_escrow())
    module = original.query_json("upload", modules[0])["module"]
    original.call_method("spawner", "spawn_children", spawner={"$ref": "spawner"}, module=module, count=ACCOUNT_COUNT)
    assert wait_until(lambda: len(original.query_json("list")) == ACCOUNT_COUNT + 1, 60)
    for index in range(ROLLOUT_COUNT):
        flags = ("--from", modules[index % 2], "--stages", "100%", "--concurrency", 256)
        original.query_json("rollout", "start", modules[1 - index % 2], *flags)
    archive = original.scratch_directory / "archive.backup"
    original.query_json("backup", archive)
    original.stop_node(1)
    return archive


def interrupt_restore(cluster, restore):
    def advance_restore():
        restore.send_signal(signal.SIGCONT)
        time.sleep(0.002)
        restore.send_signal(signal.SIGSTOP)
        return "completed" in json.dumps(cluster.send_http(1, "/v1/rollouts", method="GET")[1]).lower()

    assert wait_until(advance_restore, 90, 0)
    restore.kill()


def reproduce():
    archive = create_archive()
    cluster = Cluster(3)
    restore = cluster.start_command("restore", archive, "--timeout", 20)
    interrupt_restore(cluster, restore)
    if IS_CONTROL:
        cluster.query_json("restore", archive)
    action = "rollback" if "--rollback" in sys.argv else "status"
    result = cluster.run_command("rollout", action, ROLLOUT_COUNT, "--timeout", 15)
    print(f"exit_code={result.exit_code} {result.stderr}")
    if action == "rollback" and not IS_CONTROL:
        print(f"panic_count={len(list_panics(cluster))} before the restart")
        for node in cluster.nodes:
            cluster.stop_node(node)
            cluster.start_node(node)
        time.sleep(15)
        run_and_print(cluster, "restore", archive, "--timeout", 10)
    exit_codes = {node: process.poll() for node, process in cluster.processes.items() if process.poll() is not None}
    return exit_codes, f"exit_codes={exit_codes} panics={list_panics(cluster)[:1]}"


run_reproduction(reproduce)
