# test: race requires=release-0.2
"""`rollout rollback` includes the upgrades that a killed command never recorded, or names those that have no key.

A rollout of release 0.2 has saved its first batch of upgrades, which wait for the compiler, when its command and the
nodes stop. The current binary performs them. They have no key, so the command that the rollback prints for each must
undo it. The control starts from the current binary.
"""

import os
import re
import time
from pathlib import Path

from support import BINARY, IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until

NAMES = [f"escrow-{index}" for index in range(4)]


def run_scenario():
    first_binary = BINARY if IS_CONTROL else Path(os.environ["VATWORK_0_2_BINARY"])
    first, second = build_agent(BINARY)
    cluster = Cluster(node_count=1, shard_count=1, binary=first_binary)
    for name in NAMES:
        cluster.query_json("deploy", name, first)
    rollout = cluster.start_command("rollout", "start", second, "--from", first, "--canary", 0)
    assert wait_until(lambda: "upgrade" in cluster.run_command("audit").stdout, 20, 0)
    time.sleep(0.05)
    rollout.kill()
    incarnations = [entry["incarnation"] for entry in cluster.query_json("list")]
    cluster.stop_nodes()
    assert incarnations == [1] * len(NAMES), f"missed trigger: incarnations={incarnations}"
    cluster.binary = BINARY
    cluster.start_nodes()
    assert wait_until(lambda: all(cluster.call_method(name, "get_version") == 2 for name in NAMES), 20)
    rollback = cluster.run_command("rollout", "rollback", 1)
    for component in [] if IS_CONTROL else re.findall(r"`vatwork rollback (\S+)`", rollback.stdout):
        cluster.query_json("rollback", component)
    versions = [cluster.call_method(name, "get_version") for name in NAMES]
    return rollback.returncode == 0 and 2 not in versions, f"versions={versions} after {rollback}"


run_reproduction(run_scenario)
