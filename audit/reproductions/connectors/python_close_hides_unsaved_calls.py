# test: pass
# test: pass --takeover
"""`Session.close()` "waits until every submitted call is saved", so it must raise an error if one was not.

A process is paused for longer than its session's idle timeout, then submits three calls and closes the session. With
`--takeover`, another client opens the session by its key instead. The control has neither trigger.
"""

import asyncio
import signal
import sys

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client

IDLE_TIMEOUT_S = 3
PROGRAM = f"""
import sys, vatwork
with vatwork.Client(sys.argv[1]) as client:
    session = client.open_session(key="payments", idle_timeout_s={IDLE_TIMEOUT_S})
    ledger = session.import_name("ledger")
    print("ready", flush=True)
    input()
    for index in range(3):
        ledger.start_call("record", tag=f"payment-{{index}}")
    session.close()
"""


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        pipes = {"stdin": asyncio.subprocess.PIPE, "stdout": asyncio.subprocess.PIPE}
        process = await asyncio.create_subprocess_exec(sys.executable, "-c", PROGRAM, cluster.config_path, **pipes)
        assert await process.stdout.readline() == b"ready\n"
        if not IS_CONTROL and "--takeover" in sys.argv:
            with Client(cluster.create_client_config()) as client:
                client.open_session(key="payments", idle_timeout_s=IDLE_TIMEOUT_S)
        elif not IS_CONTROL:
            process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(2 * IDLE_TIMEOUT_S)
            process.send_signal(signal.SIGCONT)
        await process.communicate(b"\n")
        log = await cluster.read_log("ledger")
        return [] if process.returncode or len(log) == 3 else [f"close() returned after 3 calls, but {log=}"]


run_scenario(scenario)
