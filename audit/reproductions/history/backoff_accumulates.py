# test: pass
# measures latency
"""Repeated retries back off by up to 1 s.

A broker has 100 orders that it repeats while the market is closed. The market opens after 30 s. Each
rejection must reach the broker within the 1 s of back-off (5 s are allowed). The control has one order.
"""

import asyncio
import json
import sys
import time

import support

ORDER_COUNT = 1 if "--control" in sys.argv else 100
CLOSED_DURATION_S, MAX_LATENCY_S = 30, 5


async def judge_run():
    module = support.build_module("probe.rs")
    async with support.start_cluster(1, replica_count=1, shard_count=1) as cluster:
        for name in ("broker", "market"):
            await cluster.query_json("deploy", name, module)
        arguments = {"market": {"$ref": "root:market"}, "count": ORDER_COUNT, "attempt_count": 100}
        await cluster.query_json("call", "broker", "submit_orders", json.dumps(arguments))
        await asyncio.sleep(CLOSED_DURATION_S)
        await cluster.query_json("call", "market", "open_market")
        start_s = time.monotonic()
        while True:
            finished_count, rejection_count, max_latency_ms, _ = await cluster.query_json(
                "call", "broker", "get_counts"
            )
            elapsed_s = time.monotonic() - start_s
            if finished_count == ORDER_COUNT or elapsed_s > 60:
                break
            await asyncio.sleep(0.5)
    return max_latency_ms > MAX_LATENCY_S * 1000 or finished_count < ORDER_COUNT, (
        f"a rejection took max_latency_ms={max_latency_ms}; {finished_count} of {ORDER_COUNT} orders had finished"
        f" {elapsed_s:.1f} s after the market opened (rejection_count={rejection_count})"
    )


support.run_and_exit(judge_run)
