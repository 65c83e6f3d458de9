# test: pass
# test: pass --monitor
# test: pass --answer
"""Runs of a program that leave a keyed session's `with` block during a call must not fill the client's quota.

Each run reads two reports, and starts a call that is answered later. All runs share one `Client`. With `--monitor`
the pending command is a monitor. With `--answer` the next run answers the call with a report. The control starts neither.
"""

import asyncio
import sys
import time

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors

RUN_COUNT = 40
REPORT = "x" * 200_000


def run_application(config) -> list[str]:
    with Client(config, timeout_s=10) as client:
        for index in range(RUN_COUNT):
            try:
                with client.open_session(key="desk", idle_timeout_s=86_400) as session:
                    bank = session.import_name("bank")
                    if "--answer" in sys.argv and index > 0 and not IS_CONTROL:
                        assert bank.call("finish_result", id=index - 1, byte_count=len(REPORT))
                        time.sleep(0.1)
                    if "--monitor" in sys.argv and not IS_CONTROL:
                        bank.monitor()
                    elif not IS_CONTROL:
                        bank.start_call("defer_result", id=index)
                    for _ in range(2):
                        bank.call("echo", value=REPORT)
            except errors.InvalidRequestError as error:
                return [f"run={index} failed with {error!r}"]
    return []


async def scenario():
    async with start_cluster(1, shard_count=1, node_flags=("--client-quota-mib", "4")) as cluster:
        await cluster.deploy_probe("bank", 1)
        violations = await asyncio.to_thread(run_application, cluster.create_client_config())
        await asyncio.sleep(3)
        print("after `Client.close`:", await cluster.query_json("session", "list"))
        return violations


run_scenario(scenario)
