# test: pass
"""A failed `vatwork call` must say if the call may have taken effect.

Its standard output is on a full disk. The control writes to `/dev/null`.
"""

import subprocess
from pathlib import Path

from support import BINARY, IS_CONTROL, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        command = [BINARY, "call", "ledger", "record", '{"tag": "payment"}', "--config", cluster.config_path]
        with Path("/dev/null" if IS_CONTROL else "/dev/full").open("w") as output:
            result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
        assert await cluster.read_log("ledger") == ["payment"]
        is_correct = result.returncode == 0 or "effect" in result.stderr
        return [] if is_correct else [f"the call ran, but exit_code={result.returncode} and stderr={result.stderr!r}"]


run_scenario(scenario)
