# test: race
# test: race --last-request
"""After a successful `deploy` and `terminate`, a `deploy` that exits with 0 has created a component.

The node is killed before it gets the request that follows the first run's output, or with `--last-request` the one after
that. The control does not kill it. If the next run is refused, one with a label must create a component.
"""

import asyncio
import subprocess
import sys

from client_proxies import ClientProxyCluster
from harness import COUNTER_MODULE, IS_CONTROL, PromiseViolation, open_cluster, run_reproduction

ONE_WAY_DELAY_S = 0.05


async def run_scenario() -> str:
    async with open_cluster(1, (), ClientProxyCluster, shard_count=1, replica_count=1) as (cluster, _):
        cluster.one_way_delay_s = ONE_WAY_DELAY_S
        command = ["deploy", "counter", COUNTER_MODULE, "--config", cluster.config_path, "--timeout", "8"]
        process = await asyncio.create_subprocess_exec(cluster.binary, *command, stdout=subprocess.PIPE)
        if not await process.stdout.readline():
            raise RuntimeError("missed trigger: the command timed out before its last request")
        if "--last-request" in sys.argv:
            await asyncio.sleep(2.5 * ONE_WAY_DELAY_S)
        if not IS_CONTROL:
            cluster.pause_node(1)
        exit_codes = [await process.wait()]
        cluster.one_way_delay_s = 0
        if not IS_CONTROL:
            await cluster.stop_node(1)
            cluster.start_node(1)
            assert await cluster.wait_until_healthy(30)
        await cluster.query_json("terminate", "counter")
        exit_codes.append((await cluster.run_command(*command)).exit_code)
        if exit_codes[-1] != 0:
            exit_codes.append((await cluster.run_command(*command, "--label", "run=2")).exit_code)
        call = await cluster.run_command("call", "counter", "get")
        if "--last-request" in sys.argv and exit_codes[0] != 0:
            raise RuntimeError("missed trigger: the node was paused before the last request")
        if exit_codes[0] == 0 and call.exit_code != 0:
            raise PromiseViolation(f"exit_codes={exit_codes}, but call={call}")
        return f"exit_codes={exit_codes}, call={call}"


run_reproduction(run_scenario, 90)
