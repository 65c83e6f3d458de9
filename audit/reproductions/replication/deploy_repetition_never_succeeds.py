# test: race
# test: fail --other-machine
# known issue: Hangs and crashes
# trigger: `deploy` times out just after printing its result, its component terminates, and the repetition runs on
#   another machine or without a writable home directory
# effect: It is [refused as ambiguous](journal/bugs/deploy-repeats-successful-run.md). This is inherent: only the first
#   machine knows that the run failed.
# avoid: Repeat it on the same machine, or stop at that refusal: the deployment took effect.
"""The repetition of a failed `deploy` exits with 0, even if the component that it created has terminated since.

The node pauses after the first run's output, until the command has timed out. The control does not terminate the component.
With `--other-machine` the repetitions lack the first run's marker file.
"""

import asyncio
import os
import subprocess
import sys

from client_proxies import ClientProxyCluster
from harness import COUNTER_MODULE, IS_CONTROL, PromiseViolation, open_cluster, run_reproduction

MAX_RUN_COUNT = 5


async def run_scenario() -> str:
    async with open_cluster(1, (), ClientProxyCluster, shard_count=1, replica_count=1) as (cluster, _):
        cluster.one_way_delay_s = 0.05
        command = ["deploy", "counter", COUNTER_MODULE, "--config", cluster.config_path, "--timeout", "8"]
        process = await asyncio.create_subprocess_exec(cluster.binary, *command, stdout=subprocess.PIPE)
        if not await process.stdout.readline():
            raise RuntimeError("missed trigger: the command timed out before its output")
        cluster.pause_node(1)
        exit_codes = [await process.wait()]
        cluster.resume_node(1)
        cluster.one_way_delay_s = 0
        await asyncio.sleep(2)
        if not IS_CONTROL:
            await cluster.query_json("terminate", "counter")
        if "--other-machine" in sys.argv:
            os.environ["XDG_STATE_HOME"] = str(cluster.directory / "other-machine")
        while exit_codes[-1] != 0 and len(exit_codes) < MAX_RUN_COUNT:
            exit_codes.append((await cluster.run_command(*command)).exit_code)
        if exit_codes[-1] != 0:
            raise PromiseViolation(f"exit_codes={exit_codes}")
        return f"exit_codes={exit_codes}"


run_reproduction(run_scenario, 90)
