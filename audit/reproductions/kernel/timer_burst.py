# test: pass
# measures latency
"""One component's due timers do not hold another component's timer.

One component has 1,000,000 timers for one deadline, such as orders that expire at the close. A bystander's only
timer is due 0.5 s later, and must fire about on time. In the control the other timers are due an hour later.
"""

import time

from support import IS_CONTROL, build_module, call_method, deploy_component, run_reproduction, start_cluster, wait_until

BATCH_COUNT, BATCH_LENGTH, SETUP_TIME_S = 50, 20_000, 40
MAX_DELAY_MS = 3000


async def run_scenario() -> tuple[bool, str]:
    module = build_module("promise_cases")
    async with start_cluster(node_count=3, shard_count=1) as cluster:
        for name in ("orders", "bystander"):
            await deploy_component(cluster, name, module, 1)
        due_time_us = int((time.time() + SETUP_TIME_S) * 1e6)
        await call_method(cluster, "bystander", "set_deadline", due_time_us=due_time_us + 500_000)
        for _ in range(BATCH_COUNT):
            burst_time_us = due_time_us + IS_CONTROL * 3_600_000_000
            await call_method(cluster, "orders", "set_timers", timer_count=BATCH_LENGTH, due_time_us=burst_time_us)
        delay_ms = await wait_until(
            lambda: call_method(cluster, "bystander", "get_timer_delay_ms"), lambda delay: delay is not None, 120
        )
    return delay_ms is not None and delay_ms <= MAX_DELAY_MS, f"the bystander's timer was late by {delay_ms} ms"


run_reproduction(run_scenario)
