# test: pass
"""Python must encode an argument in a time that is proportional to its size.

The argument is one string in 26 nested frozensets, which is 28 bytes. The control nests tuples.
"""

import time

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client


async def scenario():
    value, expected = "a", "a"
    for _ in range(26):
        value, expected = (value,) if IS_CONTROL else frozenset([value]), [expected]
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        with Client(cluster.create_client_config()) as client:
            ledger = client.open_session().import_name("ledger")
            start_time = time.thread_time()
            assert ledger.call("echo", value=value) == expected
            cpu_time_s = time.thread_time() - start_time
        return [f"encoding 28 bytes took {cpu_time_s=:.2f}"] if cpu_time_s > 0.1 else []


run_scenario(scenario)
