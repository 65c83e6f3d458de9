# test: fail
# known issue: Lost data and wrong answers
# trigger: An `#[init]` is running when a tag moves, the nodes' clocks differ, or two tags share a module
# effect: Spawns stay on the old module unlisted, or a rollback changes the other tag's components.
# avoid: Select by `--label`, and check `vatwork list`.
"""The control leader's wall clock is 2 minutes ahead. A release moves a tag, components are spawned, and it is rolled back.

The rollback must restore those components, or list them. A preloaded library shifts the clock of that node's process alone,
so the script needs a C compiler. The control shifts it by 0 s.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(os.environ["VATWORK_CHECKOUT"]) / "audit/reproductions/operator"))
from support import IS_CONTROL, Cluster, run_reproduction

COMPONENTS = Path(os.environ["VATWORK_COMPONENTS"])
LIBRARY_SOURCE = """
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* Adds OFFSET_S to CLOCK_REALTIME while CLOCK_STEP_DIRECTORY has a file that is named after the process ID. */
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result != 0 || clock != CLOCK_REALTIME) return result;
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("CLOCK_STEP_DIRECTORY"), getpid());
    if (access(path, F_OK) == 0) time->tv_sec += OFFSET_S;
    return result;
}
"""


def reproduce():
    with tempfile.TemporaryDirectory() as step_directory:
        library = Path(step_directory) / "clock.so"
        compiler = ["cc", "-shared", "-fPIC", f"-DOFFSET_S={0 if IS_CONTROL else 120}", "-x", "c", "-", "-o", library]
        subprocess.run(compiler, input=LIBRARY_SOURCE, text=True, check=True)
        os.environ.update(LD_PRELOAD=str(library), CLOCK_STEP_DIRECTORY=step_directory)
        cluster = Cluster(3, 6)
        del os.environ["LD_PRELOAD"]
        cluster.query_json("tag", "set", "counter", COMPONENTS / "counter_v1.wasm")
        cluster.query_json("deploy", "earlier", "tag:counter")
        control_leader = cluster.get_status()["shards"][0]["leader"]
        (Path(step_directory) / str(cluster.processes[control_leader].pid)).touch()
        cluster.query_json("rollout", "start", COMPONENTS / "counter_v2.wasm", "--tag", "counter", "--soak", "0s")
        names = [f"later{shard}" for shard in range(1, 7)]
        for shard, name in enumerate(names, 1):
            cluster.query_json("deploy", name, "tag:counter", "--shard", shard)
        print("leaders:", [shard["leader"] for shard in cluster.get_status()["shards"]])
        rollback = cluster.run_command("rollout", "rollback", 1, "--allow-removed-methods")
        print(rollback.stdout)
        # Only version 2 has `reset`.
        remaining_names = [
            name for name in ["earlier", *names] if cluster.run_command("call", name, "reset").returncode == 0
        ]
    is_reported = rollback.returncode != 0 or "NOT RESTORED" in rollback.stdout
    return not remaining_names or is_reported, (
        f"the rollback has exit_code={rollback.returncode} and is_reported={is_reported}; still on version 2: {remaining_names}"
    )


run_reproduction(reproduce)
