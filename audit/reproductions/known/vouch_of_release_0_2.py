# test: pass requires=release-0.2
"""Older clients work with newer nodes: `cluster vouch` of release 0.2 gets an answer, or has no effect.

Two nodes of three restart, so their shards wait for the third. The control uses the current command.
"""

import os
import time
from pathlib import Path

from support import BINARY, IS_CONTROL, Cluster, run_reproduction, wait_until


def reproduce():
    cluster = Cluster()
    time.sleep(3)  # Each node stores the cluster map.
    for node in cluster.nodes:
        cluster.stop_node(node)
    for node in (1, 2):
        cluster.start_node(node)
    assert wait_until(lambda: cluster.run_command("cluster", "status").stdout.count("log position") >= 2, 20)
    cluster.inner.binary = BINARY if IS_CONTROL else Path(os.environ["VATWORK_0_2_BINARY"])
    flags = ["--accept-data-loss"] * IS_CONTROL
    results = [cluster.run_command("cluster", "vouch", node, *flags, "--timeout", 5) for node in (1, 2)]
    cluster.inner.binary = BINARY
    has_effect = wait_until(lambda: cluster.run_command("cluster", "status").exit_code == 0, 10)
    override_count = cluster.get_log_path(1).read_text().count("overrode recovery")
    has_bug = any("no answer" in result.stderr or (has_effect and result.exit_code != 0) for result in results)
    return has_bug, f"has_effect={has_effect} override_count={override_count} {results[0]}"


run_reproduction(reproduce)
