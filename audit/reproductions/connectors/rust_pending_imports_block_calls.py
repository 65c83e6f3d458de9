# test: pass
"""Imports that wait for the control group must not block a Rust session in a healthy shard.

The client abandons 300 imports after a timeout, and then calls a component. The control has 3 imports.
"""

import asyncio

from support import IS_CONTROL, build_client_driver, run_scenario, start_cluster

MAX_LATENCY_MS = 2000


async def scenario():
    async with start_cluster(shard_count=3, replica_count=1) as cluster:
        leaders = [await cluster.get_leader(shard) for shard in range(4)]
        await cluster.deploy_probe("bank", next(shard for shard in (1, 2, 3) if leaders[shard] != leaders[0]))
        command = [build_client_driver(), cluster.config_path, "pending_imports", str(IS_CONTROL).lower()]
        process = await asyncio.create_subprocess_exec(
            *command, stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE
        )
        assert await process.stdout.readline() == b"ready\n"
        await cluster.stop_node(leaders[0])
        output = (await process.communicate(b"\n"))[0].decode().strip()
        if not output.isdigit():
            return [f"a call in a healthy shard failed: {output}"]
        return [] if int(output) < MAX_LATENCY_MS else [f"a call in a healthy shard took {output} ms"]


build_client_driver()
run_scenario(scenario)
