# test: pass
# test: pass --python
# test: race --resend
"""A saved keyed call must not get the outcome of a later call that has reused its expired key.

The first call succeeds while its HTTP node is cut off for longer than the retention. Another call then reuses the key and
traps. With `--python`, the first caller is a Python process that is paused while its node restarts. With `--resend`, the
first call's acknowledgement is lost, so its node resends it. In the control the second call has another key.
"""

import asyncio
import itertools
import signal
import sys
import time

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client

RETENTION_S = 4
KEY = "nightly-sweep"
SECOND_KEY = "other-sweep" if IS_CONTROL else KEY
PYTHON_CALLER = f"""
import sys, vatwork
from dataclasses import replace
config = replace(vatwork.ClientConfig.from_file(sys.argv[1]), endpoints=[sys.argv[2]])
session = vatwork.Client(config).open_session(key="desk", idle_timeout_s={RETENTION_S})
try:
    print("result:", session.import_name("ledger").call_with_key({KEY!r}, "defer_result", id=1))
except vatwork.errors.VatworkError as error:
    print("unknown:" if error.is_outcome_unknown else "no effect:", repr(error))
"""


def describe_first_attempt() -> dict[str, str]:
    """Without this header, a request cannot reuse a key."""
    return {"Vatwork-First-Attempt": str(time.time_ns() // 1_000_000)}


async def wait_until_saved(cluster) -> None:
    while not (await cluster.query_json("inspect", "ledger"))["tables"]["decided_promise_count"]:
        await asyncio.sleep(0.2)
    await asyncio.sleep(1)


async def finish_first_call(cluster, node: int) -> None:
    assert await cluster.get_result("components/ledger/call/finish_result", {"id": 1, "byte_count": 3}, node=node)


async def check_http_call(cluster, leader: int, gateway: int) -> list[str]:
    session = await cluster.open_http_session(idle_timeout_s=RETENTION_S)
    root = f"{session}/references/{await cluster.import_root(session, 'ledger')}"
    first_call = asyncio.create_task(
        cluster.send_request(f"{root}/call/defer_result", {"id": 1}, key=KEY, node=gateway)
    )
    await wait_until_saved(cluster)
    cluster.block_directions([pair for pair in itertools.permutations(cluster.nodes, 2) if gateway in pair])
    await asyncio.sleep(0.2)
    await finish_first_call(cluster, leader)
    assert await cluster.get_result(f"{session}/results/{KEY}", method="GET", node=leader) == "xxx"
    for _ in range(RETENTION_S + 2):
        await asyncio.sleep(1)
        await cluster.get_result(f"{root}/call/echo", {"value": 1}, node=leader)
    options = {"key": SECOND_KEY, "node": leader, "headers": describe_first_attempt()}
    assert (await cluster.send_request(f"{root}/call/trap", **options))[0] == 422
    cluster.block_directions([])
    status, body = await first_call
    print(status, body)
    is_correct = body == {"result": "xxx"} or body.get("error", {}).get("outcome_unknown")
    return [] if is_correct else [f"defer_result returned 'xxx', but its caller got {status=}: {body}"]


async def check_python_call(cluster, leader: int, gateway: int) -> list[str]:
    with Client(cluster.create_client_config([leader])) as client:
        ledger = client.open_session(key="desk", idle_timeout_s=RETENTION_S).import_name("ledger")
        arguments = ["-c", PYTHON_CALLER, cluster.config_path, *cluster.create_client_config([gateway]).endpoints]
        caller = await asyncio.create_subprocess_exec(sys.executable, *arguments, stdout=asyncio.subprocess.PIPE)
        try:
            await wait_until_saved(cluster)
            caller.send_signal(signal.SIGSTOP)
            await cluster.stop_node(gateway)
            await finish_first_call(cluster, leader)
            cluster.start_node(gateway)
            await asyncio.sleep(RETENTION_S + 3)
            ledger.call_with_key(SECOND_KEY, "echo", value="result of the second call")
            caller.send_signal(signal.SIGCONT)
            output = (await caller.communicate())[0].decode().strip()
        finally:
            if caller.returncode is None:
                caller.kill()
    print(output)
    is_correct = output == "result: xxx" or output.startswith("unknown:")
    return [] if is_correct else [f"defer_result returned 'xxx', but its caller got {output!r}"]


async def check_resend(cluster, leader: int, gateway: int) -> list[str]:
    session = await cluster.open_http_session(idle_timeout_s=RETENTION_S)
    root = f"{session}/references/{await cluster.import_root(session, 'ledger')}"
    await cluster.get_result(f"{root}/call/echo", {"value": 1}, node=gateway)
    cluster.block_directions([(node, gateway) for node in cluster.nodes if node != gateway])
    await asyncio.sleep(0.05)
    first_call = asyncio.create_task(
        cluster.send_request(f"{root}/call/record", {"tag": "first"}, key=KEY, node=gateway)
    )
    await asyncio.sleep(0.2)
    cluster.block_directions([pair for pair in itertools.permutations(cluster.nodes, 2) if gateway in pair])
    for _ in range(RETENTION_S + 2):
        await asyncio.sleep(1)
        await cluster.get_result(f"{root}/call/echo", {"value": 1}, node=leader)
    options = {"key": SECOND_KEY, "node": leader, "headers": describe_first_attempt()}
    if await cluster.get_result(f"{root}/call/record", {"tag": "second"}, **options) != 1:
        raise RuntimeError("missed trigger: the first call was not saved")
    cluster.block_directions([])
    status, body = await first_call
    is_correct = body == {"result": 0} or body.get("error", {}).get("outcome_unknown")
    return [] if is_correct else [f"the first call ran, but its caller got {status=}: {body}"]


async def scenario():
    async with start_cluster(shard_count=1, has_proxy=True) as cluster:
        await cluster.deploy_probe("ledger", 1)
        leader, control_leader = await cluster.get_leader(1), await cluster.get_leader(0)
        gateway = next(node for node in cluster.nodes if node not in (leader, control_leader))
        check_call = check_python_call if "--python" in sys.argv else check_http_call
        check_call = check_resend if "--resend" in sys.argv else check_call
        return await check_call(cluster, leader, gateway)


run_scenario(scenario)
