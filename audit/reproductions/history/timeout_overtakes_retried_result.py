# test: pass
"""A timer runs after every result that its shard had saved when it was due.

For each of 80 trades, an escrow calls a payer of its own shard with `retry_on_upgrade()` and sets a timeout of 2 s.
All payers answer well before that. One escrow is busy with other calls meanwhile, and one is suspended. Each payment's
handler must run before its timeout. The control uses `call()`.
"""

import asyncio
import sys
import time

import support
from vatwork import Client

RETRIES_ON_UPGRADE = "--control" not in sys.argv
TIMEOUT_S, TRADE_COUNT, CHECKSUM_STEP_COUNT = 2, 80, 50_000_000


async def count_late_payments(cluster, session, name, payers):
    escrow = session.import_name(name)
    start_s = time.monotonic()
    options = {"retries_on_upgrade": RETRIES_ON_UPGRADE, "timeout_ms": TIMEOUT_S * 1000}
    await asyncio.gather(
        *(
            escrow.start_call("begin_trade", trade_id=index, payer=payer, **options)
            for index, payer in enumerate(payers)
        )
    )
    if name == "suspended":
        await cluster.query_json("suspend", name)
    else:
        next(escrow.start_call("compute_checksum", step_count=CHECKSUM_STEP_COUNT) for _ in range(150)).wait_for_ack()
    assert all(
        await asyncio.gather(*(payer.start_call("confirm_payment", must_exit=False) for payer in reversed(payers)))
    )
    saved_s = time.monotonic() - start_s
    assert saved_s < TIMEOUT_S, f"the payments were saved only after saved_s={saved_s}"
    await asyncio.sleep(TIMEOUT_S + 1)
    if name == "suspended":
        await cluster.query_json("resume", name)
    while len(events := await escrow.start_call("list_events")) < 2 * TRADE_COUNT:
        await asyncio.sleep(0.1)
    print(f"{name}: all payments were saved after {saved_s:.2f} s; events={events[:12]}")
    return sum(events.index(f"timeout {index}") < events.index(f"paid {index}") for index in range(TRADE_COUNT))


async def judge_run():
    module = support.build_module("trade.rs")
    async with support.start_cluster(1, replica_count=1, shard_count=1) as cluster, asyncio.timeout(150):
        payer_names = [f"payer{index}" for index in range(TRADE_COUNT)]
        for name in ("busy", "suspended", *payer_names):
            await cluster.query_json("deploy", name, module)
        with Client(cluster.config_path) as client, client.open_session(sheds_load=False) as session:
            payers = list(map(session.import_name, payer_names))
            counts = {name: await count_late_payments(cluster, session, name, payers) for name in ("busy", "suspended")}
    return any(
        counts.values()
    ), f"of {TRADE_COUNT} timely payments to each escrow, these numbers ran after their timeout: {counts}"


support.run_and_exit(judge_run)
