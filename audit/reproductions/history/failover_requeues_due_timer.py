# test: pass
"""A leader change delays a timer only by the time since the last commit, and later messages cannot starve it.

A due timer waits for 60 earlier calls. Another sender then queues 300 calls, and the leader is stopped with SIGTERM.
The timer must run about when the earlier calls end, not after all of the later ones. The control has no leader change.
"""

import asyncio
import signal
import sys
import time

import support
from vatwork import Client

IS_CONTROL = "--control" in sys.argv
EARLIER_COUNT, LATER_COUNT, CHECKSUM_STEP_COUNT, TIMEOUT_S = 60, 300, 50_000_000, 0.5


def queue_calls(reference, count):
    calls = [reference.start_call("compute_checksum", step_count=CHECKSUM_STEP_COUNT) for _ in range(count)]
    calls[-1].wait_for_ack()
    return [asyncio.ensure_future(call) for call in calls]


async def judge_run():
    module = support.build_module("trade.rs")
    async with support.start_cluster(3, shard_count=1) as cluster, asyncio.timeout(170):
        for name in ("escrow", "payer"):
            await cluster.query_json("deploy", name, module)
        await asyncio.sleep(5)
        leader = (await cluster.get_shard_status(1))["leader"]
        client = Client(cluster.config_path)
        earlier, later, observer = [client.open_session(sheds_load=False).import_name("escrow") for _ in range(3)]
        payer = observer.session.import_name("payer")
        observer.call(
            "begin_trade", trade_id=0, payer=payer, retries_on_upgrade=False, timeout_ms=int(TIMEOUT_S * 1000)
        )
        due_s = time.monotonic() + TIMEOUT_S
        earlier_calls = queue_calls(earlier, EARLIER_COUNT)
        await asyncio.sleep(max(0, due_s + 0.3 - time.monotonic()))
        later_calls = queue_calls(later, LATER_COUNT)
        assert not await observer.start_call("list_events"), "the timer ran before the leader change"
        if not IS_CONTROL:
            await cluster.stop_node(leader, signal.SIGTERM)
        await earlier_calls[-1]
        earlier_end_s = time.monotonic()
        while not await observer.start_call("list_events"):
            await asyncio.sleep(0.1)
        delay_s, later_count = time.monotonic() - earlier_end_s, sum(call.done() for call in later_calls)
        for call in later_calls:
            call.cancel()
    return later_count > LATER_COUNT * 3 // 4, (
        f"the timer ran {delay_s:.1f} s after the last earlier call, behind {later_count} of {LATER_COUNT} later calls"
    )


support.run_and_exit(judge_run)
