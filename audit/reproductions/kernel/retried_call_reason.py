# test: pass
"""A call whose callee terminates is rejected with the reason Terminated, also under retry_on_upgrade.

The control makes the same call with call().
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


async def run_scenario() -> tuple[bool, str]:
    module = build_module("promise_cases")
    async with start_cluster(node_count=1, shard_count=1) as cluster:
        for name in ("caller", "callee"):
            await deploy_component(cluster, name, module, 1)
        arguments = {"callee": format_reference("callee"), "retries_on_upgrade": not IS_CONTROL}
        await call_method(cluster, "caller", "start_deferred_call", **arguments)
        await cluster.query_json("terminate", "callee")
        reason = await wait_until(lambda: call_method(cluster, "caller", "get_rejection_reason"), bool, 30)
    if reason is None:
        raise RuntimeError("the call was not rejected")
    return reason == "Terminated", f"the callee's own termination arrived as {reason}"


run_reproduction(run_scenario)
