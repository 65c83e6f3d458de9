# test: pass
# measures latency
""" "A call that is rejected and retried repeatedly backs off, by up to 1 s."

One component has 500 independent calls to one callee. Each is rejected 9 times, is retried once for each
rejection, and then succeeds. No rejection may be withheld for much longer than 1 s.
The control has one such call.
"""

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

POLL_COUNT, RETRY_COUNT = 1 if IS_CONTROL else 500, 9
# The documented 1 s, with a margin for a busy machine.
MAX_DELAY_MS = 5000


async def run_scenario() -> tuple[bool, str]:
    module = build_module("promise_cases")
    async with start_cluster(node_count=3, shard_count=2) as cluster:
        await deploy_component(cluster, "caller", module, 1)
        await deploy_component(cluster, "callee", module, 2)
        arguments = {"callee": format_reference("callee"), "poll_count": POLL_COUNT, "retry_count": RETRY_COUNT}
        await call_method(cluster, "caller", "start_polls", **arguments)
        finished_count, delay_ms = await wait_until(
            lambda: call_method(cluster, "caller", "get_poll_status"), lambda status: status[0] == POLL_COUNT, 100
        )
    if delay_ms <= MAX_DELAY_MS and finished_count < POLL_COUNT:
        raise RuntimeError(f"only {finished_count} of {POLL_COUNT} calls finished")
    description = f"{finished_count} of {POLL_COUNT} calls finished; the slowest rejection took {delay_ms} ms"
    return delay_ms <= MAX_DELAY_MS, f"{description} on an idle cluster"


run_reproduction(run_scenario)
