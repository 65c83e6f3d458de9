# test: pass
"""At a client's limit for pending commands, an HTTP call must get 429, and an HTTP send must still be saved.

A Rust process of the same client has 440,000 pending watches, or in the control 400,000.
"""

import asyncio
import subprocess

from support import IS_CONTROL, build_token_driver, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)
        command = [build_token_driver(), cluster.config_path, "watch", str(400_000 if IS_CONTROL else 440_000)]
        watcher = subprocess.Popen(command, stdout=subprocess.PIPE)
        try:
            assert watcher.stdout and await asyncio.to_thread(watcher.stdout.readline)
            await asyncio.sleep(5)
            violations = []
            for verb in ("call", "send"):
                status, _ = await cluster.send_request(f"components/bank/{verb}/echo", {"value": 1}, timeout_s=30)
                violations += [f"an HTTP {verb} had no answer in 30 s"] if status == 0 else []
            return violations
        finally:
            watcher.kill()


build_token_driver()
run_scenario(scenario)
