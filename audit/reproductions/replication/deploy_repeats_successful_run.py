"""After a successful `deploy` and `terminate`, a `deploy` that exits with 0 has created a component.

The node is killed before the first run's last request arrives. The control does not kill it.
"""

import asyncio
import subprocess

from client_proxies import ClientProxyCluster
from harness import COUNTER_MODULE, IS_CONTROL, PromiseViolation, open_cluster, run_reproduction


async def run_scenario() -> str:
    async with open_cluster(1, (), ClientProxyCluster, shard_count=1, replica_count=1) as (cluster, _):
        cluster.one_way_delay_s = 0.05
        command = ["deploy", "counter", COUNTER_MODULE, "--config", cluster.config_path, "--timeout", "8"]
        process = await asyncio.create_subprocess_exec(cluster.binary, *command, stdout=subprocess.PIPE)
        if not await process.stdout.readline():
            raise RuntimeError("missed trigger: the command timed out before its last request")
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
        call = await cluster.run_command("call", "counter", "get")
        if exit_codes == [0, 0] and call.exit_code != 0:
            raise PromiseViolation(f"exit_codes={exit_codes}, but call={call}")
        return f"exit_codes={exit_codes}, call={call}"


run_reproduction(run_scenario, 90)
