# test: pass
"""The numbered commands of crashed Python processes must not use up the quota of their keyed session's client.

Each process takes over the session, starts `MONITOR_COUNT` monitors and exits without cleanup. The Python client has
no method that fetches or discards a predecessor's results. In the control each process leaves its `with` blocks.
"""

import asyncio
import subprocess
import sys

from support import IS_CONTROL, run_scenario, start_cluster

RUN_COUNT = 12
MONITOR_COUNT = 500
PROGRAM = f"""
import os, sys, vatwork
with vatwork.Client(sys.argv[1]) as client, client.open_session(key="desk") as session:
    bank = session.import_name("bank")
    for monitor in [bank.monitor() for _ in range({MONITOR_COUNT})]:
        monitor.wait_for_ack()
    if not {IS_CONTROL}:
        os._exit(0)
"""


async def scenario():
    async with start_cluster(1, shard_count=1, node_flags=("--client-quota-mib", "1")) as cluster:
        await cluster.deploy_probe("bank", 1)
        for index in range(RUN_COUNT):
            command = [sys.executable, "-c", PROGRAM, cluster.config_path]
            result = await asyncio.to_thread(subprocess.run, command, stderr=subprocess.PIPE, text=True, timeout=90)
            if result.returncode:
                assert "client_quota_bytes" in result.stderr, result.stderr
                print(await cluster.query_json("session", "list"))
                return [f"run={index} failed with {result.stderr.splitlines()[-1]}"]
            await asyncio.sleep(1)
        return []


run_scenario(scenario)
