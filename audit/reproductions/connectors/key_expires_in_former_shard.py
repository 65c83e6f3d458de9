# test: race
# test: race --paused-client
"""A repeat that is made within its key's retention must not run again, although its session's shard is paused meanwhile.

A payment to `bank` runs from a session in the shard of `ledger`, which is then deployed again in another shard. The only
node of that shard is paused from just before the repeat until the retention has passed. The control deploys `ledger` in
the same shard, and pauses that. With `--paused-client` the client uses only that node, and is paused too.
"""

import asyncio
import os
import signal
import subprocess
import sys
import time

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors

SHARD_COUNT = 5
RETENTION_S, PAUSE_S = 15, 30


def import_bank(client: Client):
    session = client.open_session(shard=client.find_shard("ledger"), key="payments", idle_timeout_s=RETENTION_S)
    return session.import_name("bank")


def send_payment(bank) -> int | str:
    try:
        return bank.call_with_key("invoice-17", "record", tag="payment")
    except errors.RefusedError as error:
        assert error.is_outcome_unknown, error
        return "unknown"


def pause_client_process() -> None:
    with subprocess.Popen(["sh", "-c", f"sleep {PAUSE_S}; kill -CONT {os.getpid()}"]):
        os.kill(os.getpid(), signal.SIGSTOP)


async def scenario():
    async with start_cluster(4, shard_count=SHARD_COUNT, replica_count=1) as cluster:
        leaders = [await cluster.get_leader(shard) for shard in range(SHARD_COUNT + 1)]
        shards = {node: shard for shard, node in enumerate(leaders) if node != leaders[0]}
        former_shard, new_shard, *_ = shards.values()
        new_shard = former_shard if IS_CONTROL else new_shard
        for name in ("ledger", "bank"):
            await cluster.deploy_probe(name, former_shard)
        start_time = time.monotonic()
        with Client(cluster.create_client_config()) as client:
            assert send_payment(import_bank(client)) == 0
        await cluster.query_json("terminate", "ledger")
        await cluster.deploy_probe("ledger", new_shard)
        nodes = [leaders[new_shard]] if "--paused-client" in sys.argv else None
        with Client(cluster.create_client_config(nodes), timeout_s=3 * PAUSE_S) as client:
            bank = import_bank(client)
            cluster.pause_node(leaders[new_shard])
            key_age_s = time.monotonic() - start_time
            assert key_age_s < RETENTION_S / 2, f"missed trigger: {key_age_s=}"
            repeat = asyncio.create_task(asyncio.to_thread(send_payment, bank))
            if "--paused-client" in sys.argv:
                await asyncio.sleep(0.1)
                pause_client_process()
            else:
                await asyncio.sleep(PAUSE_S)
            cluster.resume_node(leaders[new_shard])
            result = await repeat
        log = await cluster.read_log("bank")
        return [] if log == ["payment"] else [f"the repeat at {key_age_s=:.1f} got {result=} and left {log=}"]


run_scenario(scenario)
