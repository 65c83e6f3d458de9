# test: pass
"""A keyed Python session that the program has left and no longer references must expire, and free its objects.

A function makes one call in the session's `with` block and returns. The process then idles with its client open, for
eight idle timeouts. No fault is injected. The control runs the cyclic garbage collector once after the function.
"""

import asyncio
import subprocess
import sys

from support import IS_CONTROL, count_children, run_scenario, start_cluster

IDLE_TIMEOUT_S = 4
PROGRAM = f"""
import gc, sys
from vatwork import Client

def run_job(client):
    with client.open_session(key="job-1", idle_timeout_s={IDLE_TIMEOUT_S}) as session:
        session.import_name("bank").call("create_child", label="escrow")

with Client(sys.argv[1]) as client:
    run_job(client)
    if {IS_CONTROL}:
        gc.collect()
    print("done", flush=True)
    sys.stdin.read()
"""


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)
        command = [sys.executable, "-c", PROGRAM, cluster.config_path]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
            assert await asyncio.to_thread(process.stdout.readline) == "done\n"
            assert await count_children(cluster, "bank") == 1
            if await count_children(cluster, "bank", timeout_s=8 * IDLE_TIMEOUT_S) == 0:
                return []
            sessions = await cluster.query_json("session", "list")
        return [f"the object is still held after eight idle timeouts: {sessions=}"]


run_scenario(scenario)
