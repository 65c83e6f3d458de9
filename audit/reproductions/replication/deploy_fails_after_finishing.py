# test: race
"""A `deploy` that is repeated until it exits with 0 creates one component.

The node pauses during the first run's last request, which it executes after the command's timeout. The component then
terminates, like a contract that has paid. The control does not pause the node.
"""

import asyncio
import subprocess

from client_proxies import ClientProxyCluster
from harness import COUNTER_MODULE, IS_CONTROL, PromiseViolation, open_cluster, run_reproduction

MAX_RUN_COUNT = 5


async def run_scenario() -> str:
    async with open_cluster(1, (), ClientProxyCluster, shard_count=1, replica_count=1) as (cluster, _):
        cluster.one_way_delay_s = 0.05
        command = ["deploy", "counter", COUNTER_MODULE, "--config", cluster.config_path, "--timeout", "8"]
        process = await asyncio.create_subprocess_exec(
            cluster.binary, *command, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        if not await process.stdout.readline():
            raise RuntimeError("missed trigger: the command timed out before its last request")
        # Two requests follow the output. The first arrives within 0.25 s, and the last after at least 0.5 s.
        cluster.one_way_delay_s = 0.25
        await asyncio.sleep(0.42)
        if not IS_CONTROL:
            cluster.pause_node(1)
        _, stderr = await process.communicate()
        exit_codes = [process.returncode]
        cluster.resume_node(1)
        cluster.one_way_delay_s = 0
        await asyncio.sleep(2)
        await cluster.query_json("terminate", "counter")
        while exit_codes[-1] != 0 and len(exit_codes) < MAX_RUN_COUNT:
            exit_codes.append((await cluster.run_command(*command)).exit_code)
        components = [row["component"] for row in await cluster.query_json("list")]
        if components:
            raise PromiseViolation(f"exit_codes={exit_codes}, live_components={components}")
        if exit_codes[-1] != 0 or not (IS_CONTROL or stderr):
            raise RuntimeError(f"missed trigger: the pause did not delay the last request: {exit_codes=}, {stderr=}")
        return f"exit_codes={exit_codes}, live_components={components}"


run_reproduction(run_scenario, 90)
