# test: pass
"""One retry for each upgrade is served as fast as the hub can serve it.

3,000 `retry_on_upgrade` calls wait at a hub. The hub begins to delegate to a backend and is upgraded, so that
they wait there. The backend is then upgraded six times. After each upgrade all retries must have arrived within 8 s.
The hub has had more upgrades than the backend. In the control it has had none before.
"""

import asyncio
import json
import sys
import time

import support

HUB_UPGRADE_COUNT = 0 if "--control" in sys.argv else 8
WAITER_COUNT, BACKEND_UPGRADE_COUNT, MAX_DURATION_S = 3000, 6, 8


async def measure_recovery_s(cluster, name):
    start_s = time.monotonic()
    while (await cluster.query_json("call", name, "get_counts"))[3] < WAITER_COUNT and time.monotonic() - start_s < 60:
        await asyncio.sleep(0.2)
    return round(time.monotonic() - start_s, 1)


async def judge_run():
    module = support.build_module("probe.rs")
    async with support.start_cluster(1, replica_count=1, shard_count=2) as cluster:
        for name, shard in (("caller", 1), ("hub", 2), ("backend", 2)):
            await cluster.query_json("deploy", name, module, "--shard", shard)
        for _ in range(HUB_UPGRADE_COUNT):
            await cluster.query_json("upgrade", "hub", module, "--restart")
        await cluster.query_json(
            "call", "caller", "start_waiters", json.dumps({"hub": {"$ref": "root:hub"}, "count": WAITER_COUNT})
        )
        await measure_recovery_s(cluster, "hub")
        await cluster.query_json("call", "hub", "resolve_target", json.dumps({"target": {"$ref": "root:backend"}}))
        durations_s = []
        for name in ["hub", *["backend"] * BACKEND_UPGRADE_COUNT]:
            await cluster.query_json("upgrade", name, module, "--restart")
            durations_s.append(await measure_recovery_s(cluster, "backend"))
            if durations_s[-1] > 2 * MAX_DURATION_S:
                break
    return max(durations_s) > MAX_DURATION_S, f"the retries of successive upgrades took durations_s={durations_s}"


support.run_and_exit(judge_run)
