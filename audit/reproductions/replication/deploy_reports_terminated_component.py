# test: pass
"""After `terminate`, a `deploy` that exits with 0 has created a component.

The first run binds the name but cannot print its result. Its repetition names the component.
The operator uses that component, terminates it, and deploys the name again. In the control the first run prints.
"""

import asyncio
import subprocess

from harness import COUNTER_MODULE, IS_CONTROL, PromiseViolation, log_event, open_cluster, run_reproduction


async def run_scenario() -> str:
    async with open_cluster(1, shard_count=1, replica_count=1) as (cluster, http):
        command = ["deploy", "counter", COUNTER_MODULE, "--config", cluster.config_path]
        with open("/dev/null" if IS_CONTROL else "/dev/full", "wb") as output:
            await asyncio.to_thread(subprocess.run, [cluster.binary, *command], stdout=output)
        log_event(f"repetition: {await cluster.run_command(*command)}")
        await http.call_method("counter", "increment", amount=1)
        await cluster.query_json("terminate", "counter")
        deployment = await cluster.run_command(*command)
        call = await cluster.run_command("call", "counter", "get")
        if deployment.exit_code == 0 and call.exit_code != 0:
            raise PromiseViolation(f"deployment={deployment}, but call={call}")
        return f"deployment={deployment}, call={call}"


run_reproduction(run_scenario, 60)
