# test: pass
"""Polling a Python `Pending` with `asyncio.wait_for` must not use memory for each timeout.

The control polls with `wait_for_result`.
"""

import asyncio
import contextlib
import gc
import tracemalloc

from support import IS_CONTROL, build_fixture, deploy_fixture, run_scenario, start_cluster
from vatwork import Client, errors

POLL_COUNT = 3000


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await deploy_fixture(cluster, "bank")
        with Client(cluster.create_client_config()) as client:
            monitor = client.open_session().import_name("bank").monitor()
            tracemalloc.start()
            for _ in range(POLL_COUNT):
                with contextlib.suppress(TimeoutError, errors.ResultTimeoutError):
                    if IS_CONTROL:
                        monitor.wait_for_result(0.0001)
                    else:
                        await asyncio.wait_for(monitor, 0.0001)
            gc.collect()
            byte_count = tracemalloc.get_traced_memory()[0] // POLL_COUNT
        return [f"each poll keeps byte_count={byte_count}"] if byte_count > 100 else []


build_fixture()
run_scenario(scenario)
