# test: pass
# test: pass --rust
# test: pass --concurrent
"""A keyed call must run only once, although its session is in the shard of a name that moves to another shard.

The call goes to `bank`, which never moves, from a session in the shard of `ledger`. With `--rust` the Rust client makes
it. With `--concurrent`, two Python sessions in the former and the current shard of `ledger` submit each key to `ledger`
at the same time. The control deploys `ledger` again in the same shard.
"""

import asyncio
import sys
import threading

from support import IS_CONTROL, build_client_driver, run_client_case, run_scenario, start_cluster
from vatwork import Client, errors

USES_RUST = "--rust" in sys.argv
CONCURRENT_KEY_COUNT = 500


def record_tag(target, tag: str) -> str:
    try:
        target.call_with_key(tag, "record", tag=tag)
    except errors.ConflictError as error:
        assert error.is_outcome_unknown, error
        return "unknown"
    return "fulfilled"


async def send_payment(cluster) -> str:
    if USES_RUST:
        return await run_client_case(cluster, "pay_in_named_shard")
    with Client(cluster.create_client_config()) as client:
        session = client.open_session(shard=client.find_shard("ledger"), key="payments")
        return record_tag(session.import_name("bank"), "payment")


async def move_ledger(cluster) -> None:
    await cluster.query_json("terminate", "ledger")
    await cluster.deploy_probe("ledger", 1 if IS_CONTROL else 2)


async def send_concurrent_payments(cluster) -> list[str]:
    barrier = threading.Barrier(2, timeout=60)

    def send_payments(shard: int) -> None:
        with Client(cluster.create_client_config()) as client:
            ledger = client.open_session(shard=shard, key="payments", takes_over=False).import_name("ledger")
            for index in range(CONCURRENT_KEY_COUNT):
                barrier.wait()
                record_tag(ledger, f"invoice-{index}")

    await move_ledger(cluster)
    await asyncio.gather(*(asyncio.to_thread(send_payments, shard) for shard in (1, 1 if IS_CONTROL else 2)))
    log = await cluster.read_log("ledger")
    return [] if len(log) == CONCURRENT_KEY_COUNT else [f"{CONCURRENT_KEY_COUNT=} made run_count={len(log)}"]


async def scenario():
    async with start_cluster(1, shard_count=2) as cluster:
        for name in ("ledger", "bank"):
            await cluster.deploy_probe(name, 1)
        if "--concurrent" in sys.argv:
            return await send_concurrent_payments(cluster)
        assert await send_payment(cluster) == "fulfilled"
        await move_ledger(cluster)
        repeat, log = await send_payment(cluster), await cluster.read_log("bank")
        is_correct = log == ["payment"] and repeat in ("fulfilled", "unknown")
        return [] if is_correct else [f"the repeat got {repeat} and left {log=}"]


if USES_RUST:
    build_client_driver()
run_scenario(scenario)
