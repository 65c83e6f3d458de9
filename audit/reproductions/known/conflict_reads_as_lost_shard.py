# test: pass requires=release-0.2
"""A Rust client of release 0.2 whose keyed call is refused must get `Conflict`, and not `ShardLost`.

In the control the nodes run release 0.2.
"""

import os
import subprocess
from pathlib import Path

import support
from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction

from audit.builds import compile_program


def reproduce():
    caller = compile_program("conflicting_caller", Path(__file__).with_name("conflicting_caller.rs"))
    if IS_CONTROL:
        support.BINARY = Path(os.environ["VATWORK_0_2_BINARY"])
    cluster = Cluster(1)
    cluster.deploy_component("counter", COUNTER_V1)
    output = subprocess.check_output([caller, cluster.config_path], text=True, timeout=60)
    assert "Conflict" in output or "ShardLost" in output, output
    return "ShardLost" in output, output


run_reproduction(reproduce)
