# test: fail requires=release-0.3
# known issue: Hangs and crashes
# trigger: Release 0.3's `vatwork` command or Rust `Operator` inspects or upgrades a component that has moved
# effect: [It retries until its timeout](journal/bugs/old-client-misses-move.md), if any. Calls work.
# avoid: Update the client, or run `cluster placement off` before any move.
"""Release 0.3's queries about a moved component must succeed, or be refused before their timeout.

The control does not move the component.
"""

import os
import time
from pathlib import Path

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction

QUERY_COMMANDS, TIMEOUT_S = ("inspect", "logs", "dead-letters"), 5


def reproduce() -> tuple[bool, str]:
    cluster = Cluster(1, shard_count=2, replica_count=1)
    cluster.deploy_component("counter", COUNTER_V1, 1)
    if not IS_CONTROL:
        cluster.query_json("move", "counter", "--shard", 2, "--max-pause", "30s")
    for command in QUERY_COMMANDS:
        result = cluster.run_command(command, "counter")
        assert result.exit_code == 0, f"the current binary's {command=} failed: {result=}"

    cluster.inner.binary = Path(os.environ["VATWORK_0_3_BINARY"])
    value = cluster.call_method("counter", "increment", amount=1)
    assert value == 1, f"release 0.3's call returned {value=}, expected 1"

    def reaches_timeout(command: str) -> bool:
        start_s = time.monotonic()
        result = cluster.run_command(command, "counter", "--timeout", TIMEOUT_S)
        return result.exit_code != 0 and time.monotonic() - start_s >= TIMEOUT_S

    timed_out_commands = [command for command in QUERY_COMMANDS if reaches_timeout(command)]
    return bool(timed_out_commands), f"{timed_out_commands=} with {TIMEOUT_S=}"


run_reproduction(reproduce)
