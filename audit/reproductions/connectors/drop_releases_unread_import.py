# test: pass
"""Automatic cleanup must not release the reference that an unfinished `import_name` is about to return.

A Rust program imports two names with `buffered(2)`. While it handles the first, a result gives it the second's root object,
which it uses and drops. It then takes the second import and calls it. No fault is injected. The control lacks that result.
"""

import asyncio
import subprocess

from support import IS_CONTROL, build_program, run_scenario, start_cluster

DRIVER = build_program("import_driver")


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("registry", 1)
        await cluster.deploy_probe("bank", 1)
        command = [DRIVER, cluster.config_path, str(IS_CONTROL).lower()]
        output = (await asyncio.to_thread(subprocess.check_output, command, text=True, timeout=60)).strip()
        return [] if output == "Ok(())" else [f"the first call to a reference that import_name returned got {output}"]


run_scenario(scenario)
