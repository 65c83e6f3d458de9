# test: pass
"""SIGTERM makes a node hand over its leaderships and exit with 0.

The signal arrives while the node repairs damage that its scrub has found. The control sends it after the repair.
"""

import asyncio
import signal
import time

from harness import IS_CONTROL, PromiseViolation, deploy_counter, open_cluster, require_healthy, run_reproduction

NODE = 2
EXIT_TIMEOUT_S = 30


async def run_scenario() -> str:
    async with open_cluster(3, shard_count=2) as (cluster, _):
        await deploy_counter(cluster, "counter", 1)
        (cluster.get_node_directory(NODE) / "store/state/CURRENT").write_bytes(bytes(16))
        async with asyncio.timeout(90):
            while "handing leadership over to repair the store" not in cluster.get_log_path(NODE).read_text():
                await asyncio.sleep(0.001)
        if IS_CONTROL:
            await asyncio.sleep(5)
            await require_healthy(cluster)
        process = cluster.processes[NODE]
        process.send_signal(signal.SIGTERM)
        deadline = time.monotonic() + EXIT_TIMEOUT_S
        while process.poll() is None and time.monotonic() < deadline:
            await asyncio.sleep(0.1)
        if process.poll() is None:
            raise PromiseViolation(
                f"node={NODE} still runs {EXIT_TIMEOUT_S} s after SIGTERM; it is ready: {await cluster.wait_until_healthy(5)}"
            )
        if process.returncode != 0:
            raise RuntimeError(f"the signal missed the repair: exit_code={process.returncode}")
        return "the node exited with 0"


run_reproduction(run_scenario)
