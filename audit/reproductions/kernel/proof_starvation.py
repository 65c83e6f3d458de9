# test: pass
"""A terminated component's callers get its proof, whatever other components do.

Workers run jobs whose steps each watch one shared, fulfilled promise. The shard's leader is killed and restarted.
Then an unrelated component is terminated. Its pending caller must get the rejection with the proof.
The control runs the same load without the failover.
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

WORKER_COUNT, JOB_COUNT, OBSERVATION_TIME_S = 12, 200, 30


async def run_scenario() -> tuple[bool, str]:
    module = build_module("promise_cases")
    workers = [f"worker-{index}" for index in range(WORKER_COUNT)]
    async with start_cluster(node_count=3, shard_count=1) as cluster:
        for name in ["coordinator", "caller", "callee", *workers]:
            await deploy_component(cluster, name, module, 1)
        await call_method(
            cluster, "caller", "start_deferred_call", callee=format_reference("callee"), retries_on_upgrade=False
        )
        references = list(map(format_reference, workers))
        await call_method(
            cluster, "coordinator", "start_workers", workers=references, job_count=JOB_COUNT, is_shared=True
        )
        await asyncio.sleep(2)
        if not IS_CONTROL:
            leader = (await cluster.get_shard_status(1))["leader"]
            await cluster.stop_node(leader)
            cluster.start_node(leader)
            if not await cluster.wait_until_healthy(60):
                raise RuntimeError("the cluster did not recover")
        await cluster.query_json("terminate", "callee")

        def read_reason():
            return call_method(cluster, "caller", "get_rejection_reason")

        reason = await wait_until(read_reason, bool, OBSERVATION_TIME_S)
        step_count = sum([await call_method(cluster, worker, "stop_jobs") for worker in workers])
        final_reason = await wait_until(read_reason, bool, 30)
    print(f"{step_count=} {reason=} {final_reason=}")
    if reason is None:
        return False, f"no proof in {OBSERVATION_TIME_S} s; once the unrelated workers had stopped: {final_reason}"
    return True, f"the caller got {reason} while the workers ran"


run_reproduction(run_scenario)
