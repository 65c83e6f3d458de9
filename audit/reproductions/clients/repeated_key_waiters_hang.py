# test: pass
"""Every HTTP request that waits under one idempotency key must be answered when the result commits.

Case 1: a call waits while a poller asks for /results/KEY 300 times with a short timeout. The control polls 100 times.
Case 2: 24 requests, 8 on each node, wait for a result of 1,000,000 bytes.
The control's result has 1,000 bytes.
"""

import asyncio
import sys

from harness import IS_CONTROL, run_scenario, start_cluster

ANSWER_TIMEOUT_S = 330 if "--measure" in sys.argv else 30


async def run_case(cluster, case_id: int, waiter_count: int, poll_count: int, byte_count: int) -> list[str]:
    key = f"job-{case_id}"
    waiters = [
        asyncio.create_task(
            cluster.send_request(
                "components/jobs/call/defer_result", {"id": case_id}, key=key, node=1 + index % 3, timeout_s=600
            )
        )
        for index in range(waiter_count)
    ]
    await asyncio.sleep(2)
    for _ in range(poll_count // 10):
        path = f"components/jobs/results/{key}"
        await asyncio.gather(*(cluster.send_request(path, method="GET", timeout_s=0.4) for _ in range(10)))
    assert await cluster.get_result("components/jobs/call/finish_result", {"id": case_id, "byte_count": byte_count})
    assert len(await cluster.get_result(f"components/jobs/results/{key}", method="GET")) == byte_count
    start_time = asyncio.get_running_loop().time()
    _, unanswered = await asyncio.wait(waiters, timeout=ANSWER_TIMEOUT_S)
    print(
        f"case={case_id} unanswered_count={len(unanswered)} after {asyncio.get_running_loop().time() - start_time:.1f} s"
    )
    for waiter in unanswered:
        waiter.cancel()
    message = (
        f"{len(unanswered)} of {waiter_count} calls unanswered {ANSWER_TIMEOUT_S} s after the result committed "
        f"(poll_count={poll_count} result_bytes={byte_count})"
    )
    return [message] if unanswered else []


async def scenario():
    async with start_cluster(shard_count=1) as cluster:
        await cluster.deploy_probe("jobs", 1)
        violations = await run_case(cluster, 1, 1, 100 if IS_CONTROL else 300, 10)
        return violations + await run_case(cluster, 2, 24, 0, 1_000 if IS_CONTROL else 1_000_000)


run_scenario(scenario, 2 * ANSWER_TIMEOUT_S + 100)
