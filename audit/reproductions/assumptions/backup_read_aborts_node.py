# test: fail
# known issue: Hangs and crashes
# trigger: A continuous backup's read is slow while the log releases a segment
# effect: The node aborts, often on two of three nodes at once.
# avoid: Keep the backup from lagging.
"""A node must survive the descheduling of the thread that reads its log for a continuous backup.

Shard 2 writes about 25 MB/s, so every node's log turns over. Shards 1 and 3 write about 2 MB/s. The backup command is
paused for 4 s at a time, so that it reads entries in old segments. Each thread that a node starts for such a read is
moved to a busy CPU with SCHED_IDLE. The nodes have default settings. The control has no continuous backup.
"""

import contextlib
import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

from support import IS_CONTROL, Cluster, build_module, cleanups, run_reproduction

DURATION_S, PAUSE_S, CATCH_UP_S = 150, 4, 3
READER_NAME = "snapshot-reader"


def deschedule_readers(process_ids, busy_cpu, deadline):
    known_threads = set()
    while time.monotonic() < deadline:
        for process_id in process_ids:
            with contextlib.suppress(OSError):
                for thread_id in set(os.listdir(f"/proc/{process_id}/task")) - known_threads:
                    name = Path(f"/proc/{process_id}/task/{thread_id}/comm").read_text().strip()
                    if name == READER_NAME:
                        os.sched_setscheduler(int(thread_id), os.SCHED_IDLE, os.sched_param(0))
                        os.sched_setaffinity(int(thread_id), {busy_cpu})
                    # A new thread has its parent's name at first.
                    if not name.startswith("worker-"):
                        known_threads.add(thread_id)


def list_exits(cluster):
    exits = {}
    for node in cluster.nodes:
        if not cluster.is_running(node):
            panic = re.search(r"panicked at (.*)\s+(.*?) backtrace", cluster.get_log_path(node).read_text())
            exits[node] = (cluster.processes[node].returncode, panic and " ".join(panic.groups()))
    return exits


def reproduce():
    module, cluster = build_module("writer"), Cluster(3, shard_count=3)
    for shard in (1, 2, 3):
        cluster.deploy_component(f"writer-{shard}", module, shard)
    backup = None
    if not IS_CONTROL:
        backup = cluster.start_command("backup", cluster.scratch_directory / "backup", "--continuous")
        time.sleep(3)
    cluster.call_method("writer-2", "start_writing", record_bytes=500_000, interval_us=20_000)
    for shard in (1, 3):
        cluster.call_method(f"writer-{shard}", "start_writing", record_bytes=25_000, interval_us=300)

    start_time, busy_cpu = time.monotonic(), max(os.sched_getaffinity(0))
    busy_loop = subprocess.Popen(
        ["timeout", str(DURATION_S + 10), "taskset", "-c", str(busy_cpu), "sha256sum", "/dev/zero"]
    )
    cleanups.callback(busy_loop.terminate)
    arguments = ([cluster.processes[node].pid for node in (1, 3)], busy_cpu, start_time + DURATION_S)
    threading.Thread(target=deschedule_readers, args=arguments, daemon=True).start()
    while time.monotonic() < start_time + DURATION_S and not list_exits(cluster):
        for backup_signal, duration_s in ((signal.SIGSTOP, PAUSE_S), (signal.SIGCONT, CATCH_UP_S)):
            if backup:
                backup.send_signal(backup_signal)
            time.sleep(duration_s)
    exits = list_exits(cluster)
    assert all(panic for _, panic in exits.values()), f"a node has exited without a panic: {exits=}"
    return exits, f"{exits=} after duration_s={time.monotonic() - start_time:.0f}"


run_reproduction(reproduce)
