# test: pass
"""A Rust import that waits for the control group must not block a release or a close in a healthy shard.

The control leaves out the import.
"""

import asyncio

from support import IS_CONTROL, build_client_driver, run_scenario, start_cluster


async def scenario():
    async with start_cluster(shard_count=3, replica_count=1) as cluster:
        leaders = [await cluster.get_leader(shard) for shard in range(4)]
        await cluster.deploy_probe("bank", next(shard for shard in (1, 2, 3) if leaders[shard] != leaders[0]))
        command = [build_client_driver(), cluster.config_path, "release_beside_import", str(IS_CONTROL).lower()]
        process = await asyncio.create_subprocess_exec(
            *command, stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE
        )
        assert await process.stdout.readline() == b"ready\n"
        await cluster.stop_node(leaders[0])
        operation = (await process.communicate(b"\n"))[0].decode().strip()
        assert process.returncode == 0
        return [f"{operation} timed out in a healthy shard"] if operation else []


build_client_driver()
run_scenario(scenario)
