# test: pass requires=release-0.2
"""The current command can force a shard whose survivor still runs release 0.2. The control uses that release's command."""

import os
import time
from pathlib import Path

from support import BINARY, IS_CONTROL, Cluster, run_reproduction


def run_scenario():
    cluster = Cluster(shard_count=1, binary=Path(os.environ["VATWORK_0_2_BINARY"]))
    cluster.stop_nodes([1, 2])
    time.sleep(5)
    if not IS_CONTROL:
        cluster.binary = BINARY
    result = cluster.run_command("cluster", "force-recover", 0, 3, "--accept-data-loss")
    return result.returncode == 0, f"exit_code={result.returncode} stderr={result.stderr!r}"


run_reproduction(run_scenario)
