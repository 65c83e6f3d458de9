# test: pass
"""A termination proof follows what the terminated component sent to the same receiver.

An escrow monitors ten payers and calls each with `retry_on_upgrade()`. Each payer answers and exits in one delivery.
The escrow must handle each answer before that payer's proof. One escrow is idle, and one has a long delivery in progress.
There is no fault, upgrade or suspension. The control uses `call()`.
"""

import asyncio
import itertools
import sys

import support
from vatwork import Client

RETRIES_ON_UPGRADE = "--control" not in sys.argv
TRADE_COUNT, CHECKSUM_STEP_COUNT = 10, 50_000_000


async def count_early_proofs(cluster, session, module, state, payer_shard):
    names = [f"{state}-{payer_shard}-{index}" for index in range(TRADE_COUNT + 1)]
    for index, name in enumerate(names):
        await cluster.query_json("deploy", name, module, "--shard", payer_shard if index else 1)
    escrow, *payers = map(session.import_name, names)
    for index, payer in enumerate(payers):
        await escrow.start_call("begin_trade", trade_id=index, payer=payer, retries_on_upgrade=RETRIES_ON_UPGRADE)
    await asyncio.sleep(1)
    if state == "busy":
        escrow.start_call("compute_checksum", step_count=CHECKSUM_STEP_COUNT)
    assert all(await asyncio.gather(*(payer.start_call("confirm_payment", must_exit=True) for payer in payers)))
    while len(events := await escrow.start_call("list_events")) < 2 * TRADE_COUNT:
        await asyncio.sleep(0.1)
    print(f"{state} escrow, payer_shard={payer_shard}: events={events}")
    return sum(events.index(f"proof {index}") < events.index(f"paid {index}") for index in range(TRADE_COUNT))


async def judge_run():
    module = support.build_module("trade.rs")
    async with support.start_cluster(1, replica_count=1, shard_count=2) as cluster, asyncio.timeout(150):
        with Client(cluster.config_path) as client, client.open_session(shard=1, sheds_load=False) as session:
            cases = itertools.product(("idle", "busy"), (1, 2))
            counts = {case: await count_early_proofs(cluster, session, module, *case) for case in cases}
    return any(
        counts.values()
    ), f"proofs ahead of the result, of {TRADE_COUNT} for each (escrow, payer_shard): {counts}"


support.run_and_exit(judge_run)
