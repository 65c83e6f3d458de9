# test: pass
# test: pass --session-key
# test: pass --session-key --objects
"""`DELETE` of an HTTP session must free the outcomes of its calls without a key, which nobody can fetch.

Each session makes one small keyed call, reads two reports without a key, and is closed. With `--objects` it receives
an object instead of the reports. With `--session-key` it has a key, so its row stays.
The control omits the small call's key.
"""

import sys

from support import IS_CONTROL, count_children, run_scenario, start_cluster

SESSION_COUNT = 40
HAS_SESSION_KEY = "--session-key" in sys.argv
REPORT = "x" * 200_000
METHOD, ARGUMENTS = ("create_child", {}) if "--objects" in sys.argv else ("echo", {"value": REPORT})


async def run_session(cluster, invoice: str) -> None:
    opened = await cluster.get_result("sessions", {}, key=invoice if HAS_SESSION_KEY else None)
    session = f"sessions/{opened['session']}"
    path = f"{session}/references/{await cluster.import_root(session, 'bank')}/call"
    await cluster.get_result(f"{path}/record", {"tag": invoice}, key=None if IS_CONTROL else invoice)
    for _ in range(2):
        await cluster.get_result(f"{path}/{METHOD}", ARGUMENTS)
    await cluster.get_result(session, method="DELETE")
    if HAS_SESSION_KEY and not IS_CONTROL:
        await cluster.get_result(f"{session}/results/{invoice}", method="GET")


async def scenario():
    async with start_cluster(1, shard_count=1, node_flags=("--client-quota-mib", "4")) as cluster:
        await cluster.deploy_probe("bank", 1)
        for index in range(SESSION_COUNT):
            try:
                await run_session(cluster, f"invoice-{index}")
            except RuntimeError as error:
                assert "client_quota_bytes" in str(error), error
                return [f"after closed_session_count={index}, {error}"]
        object_count = await count_children(cluster, "bank", timeout_s=10)
        return [f"closed sessions still hold object_count={object_count}"] if object_count else []


run_scenario(scenario)
