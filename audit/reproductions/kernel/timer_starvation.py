# test: pass
"""Later work cannot starve a timer, and a settled promise delays no bystander.

Workers run jobs whose steps each watch one shared, fulfilled promise. A bystander in their shard has a pending
call and a timeout of 1 s, and shares nothing with them. Its timer must fire.
The control runs the same load with a promise for each job.
"""

import asyncio

from support import (
    IS_CONTROL,
    build_module,
    call_method,
    deploy_component,
    format_reference,
    run_reproduction,
    start_cluster,
    wait_until,
)

WORKER_COUNT, JOB_COUNT = 12, 200
TIMER_DELAY_MS, OBSERVATION_TIME_S = 1000, 30


async def run_scenario() -> tuple[bool, str]:
    module = build_module("promise_cases")
    workers = [f"worker-{index}" for index in range(WORKER_COUNT)]
    async with start_cluster(node_count=3, shard_count=1) as cluster:
        for name in ["coordinator", "bystander", "callee", *workers]:
            await deploy_component(cluster, name, module, 1)
        references = list(map(format_reference, workers))
        await call_method(
            cluster, "coordinator", "start_workers", workers=references, job_count=JOB_COUNT, is_shared=not IS_CONTROL
        )
        await asyncio.sleep(1)
        await call_method(
            cluster, "bystander", "call_with_timeout", callee=format_reference("callee"), timeout_ms=TIMER_DELAY_MS
        )

        def read_delay():
            return call_method(cluster, "bystander", "get_timer_delay_ms")

        delay_ms = await wait_until(read_delay, bool, OBSERVATION_TIME_S)
        step_count = sum([await call_method(cluster, worker, "stop_jobs") for worker in workers])
        final_delay_ms = await wait_until(read_delay, bool, 30)
    print(f"{step_count=} {delay_ms=} {final_delay_ms=}")
    if delay_ms is None:
        return False, (
            f"a timer of {TIMER_DELAY_MS} ms did not fire in {OBSERVATION_TIME_S} s while its component served calls; "
            f"it fired after {final_delay_ms} ms, once the unrelated workers had stopped"
        )
    return True, f"a timer of {TIMER_DELAY_MS} ms fired after {delay_ms} ms"


run_reproduction(run_scenario)
