# test: fail requires=release-0.2
# known issue: Lost data and wrong answers
# trigger: A fault delays a resend by a client of release 0.2 until its idempotency key has expired
# effect: The call [runs again](journal/bugs/resend-after-key-expiry.md).
# avoid: Upgrade the client.
"""One keyed call of the Python client of release 0.2 must run once, even if it is resent after its key has expired.

The client's node forwards the call, and dies without the answer. The client's process then pauses, while another
keeps the session open. The control uses the current client.
"""

import asyncio
import os
import signal

from harness import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client

IDLE_TIMEOUT_S = 8
# Deleting the file at barrier_path starts the call.
SCRIPT = """
import os, pathlib, signal, threading, time
config = vatwork.ClientConfig(endpoints={0.endpoints!r}, token={0.token!r}, ca_certificate={0.ca_certificate!r})
with vatwork.Client(config) as payer:
    ledger = payer.open_session(key="desk", idle_timeout_s={idle_timeout_s}).import_name("ledger")
    barrier_path = pathlib.Path({barrier_path!r})
    barrier_path.write_text(str(os.getpid()))
    while barrier_path.exists():
        time.sleep(0.005)
    threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGSTOP]).start()
    try:
        print(ledger.call_with_key("invoice-17", "record", tag="payment"))
    except vatwork.errors.VatworkError as error:
        print(repr(error))
"""


async def scenario():
    async with start_cluster(shard_count=1, has_proxy=True) as cluster:
        await cluster.deploy_probe("ledger", 1)
        leader = await cluster.get_leader(1)
        gateway, other = (node for node in cluster.nodes if node != leader)
        barrier_path = cluster.directory / "barrier"
        source = SCRIPT.format(
            cluster.create_client_config([gateway]), idle_timeout_s=IDLE_TIMEOUT_S, barrier_path=str(barrier_path)
        )
        program = asyncio.create_task(cluster.run_python_program(source, uses_release_0_2=not IS_CONTROL))
        while not (barrier_path.exists() and (process_id := barrier_path.read_text())):
            assert not program.done(), program.result()
            await asyncio.sleep(0.1)
        with Client(cluster.create_client_config([leader])) as client:
            client.open_session(key="desk", idle_timeout_s=IDLE_TIMEOUT_S, takes_over=False)
            cluster.block_directions([(leader, gateway), (other, gateway)])
            await asyncio.sleep(0.05)
            barrier_path.unlink()
            await asyncio.sleep(1)
            await cluster.stop_node(gateway)
            await asyncio.sleep(2 * IDLE_TIMEOUT_S)
            first_log = await cluster.get_result("components/ledger/call/read_log", {"start": 0}, node=leader)
            assert first_log == ["payment"], "the first attempt did not reach the leader"
            os.kill(int(process_id), signal.SIGCONT)
            print(await program)
        log = await cluster.read_log("ledger")
        return [] if log == ["payment"] else [f"one keyed call left log={log}"]


run_scenario(scenario)
