# test: pass
"""The wall clock of the continuous backup's process is ahead by a day for a few seconds, and is then corrected.

By default, the cuts of the last hour must stay restorable. With `--at`, a restore to a later time must hold what was
acknowledged 8 s before it. With `--lag`, the status of a stopped backup must report its lag. A preloaded library shifts
the clock of that process alone, so the script needs a C compiler. The control shifts it by 0 s.
"""

import json
import os
import secrets
import subprocess
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(os.environ["VATWORK_CHECKOUT"]) / "audit/reproductions/operator"))
from support import IS_CONTROL, Cluster, run_reproduction, wait_until

MODULE = Path(os.environ["VATWORK_COMPONENTS"]) / "event_source.wasm"
LIBRARY_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* Adds OFFSET_S to CLOCK_REALTIME while the file CLOCK_STEP_FILE exists. */
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    const char *path = getenv("CLOCK_STEP_FILE");
    if (result == 0 && clock == CLOCK_REALTIME && path && access(path, F_OK) == 0) time->tv_sec += OFFSET_S;
    return result;
}
"""


def format_current_time():
    return datetime.now(UTC).isoformat()


def reproduce():
    cluster = Cluster(1)
    directory, library, step_file = cluster.root / "backup", cluster.root / "clock.so", cluster.root / "step"
    compiler = ["cc", "-shared", "-fPIC", f"-DOFFSET_S={0 if IS_CONTROL else 86400}", "-x", "c", "-", "-o", library]
    subprocess.run(compiler, input=LIBRARY_SOURCE, text=True, check=True)
    cluster.query_json("deploy", "source", MODULE)
    os.environ.update(LD_PRELOAD=str(library), CLOCK_STEP_FILE=str(step_file))
    backup = cluster.start_command("backup", directory, "--continuous")
    del os.environ["LD_PRELOAD"]
    assert wait_until(lambda: cluster.run_command("backup", directory, "--status").returncode == 0, 30)
    time.sleep(3)
    early_time = format_current_time()
    # Over 1 MiB of incompressible changes cause a merge, which writes a second base.
    for _ in range(60):
        cluster.call_method("source", "append_events", count=1, text=secrets.token_urlsafe(30_000))
    assert wait_until(lambda: len(list(directory.glob("*.base"))) >= 2, 30)
    time.sleep(3)
    assert cluster.run_command("recount", directory, "--at", early_time).returncode == 0

    step_file.touch()
    time.sleep(5)
    step_file.unlink()
    time.sleep(3)
    if "--at" in sys.argv:
        event_count = cluster.call_method("source", "append_events", count=5)
        time.sleep(8)
        limit_time = format_current_time()
        time.sleep(3)
        restored = Cluster(1)
        result = restored.run_command("restore", directory, "--at", limit_time)
        if result.returncode != 0:
            return True, f"the restore is refused: {result.stderr}"
        restored_count = restored.call_method("source", "append_events", count=0)
        return restored_count == event_count, (
            f"--at {limit_time} restores {restored_count} of event_count={event_count}, which were acknowledged 8 s "
            f"earlier while the backup ran: {result.stdout}"
        )
    if "--lag" in sys.argv:
        backup.kill()
        time.sleep(8)
        lag_ms = json.loads(cluster.run_command("backup", directory, "--status", "--json").stdout)["lag_ms"]
        return lag_ms >= 7000, f"8 s after the backup was killed, --status reports lag_ms={lag_ms}"
    result = cluster.run_command("recount", directory, "--at", early_time)
    return result.returncode == 0, (
        f"with a retention of 1 h, a cut of under a minute ago gives exit_code={result.returncode} {result.stderr.rpartition(': time=')[2]}"
    )


run_reproduction(reproduce)
