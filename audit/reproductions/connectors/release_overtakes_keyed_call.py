# test: pass
"""A keyed call must not be refused because the session releases its target afterwards.

A manual Rust session with a key and a constant shard submits a keyed call to `ledger`, releases `ledger`, and awaits the
call. `ledger` was once in another shard. In the control it has always been in the session's.
"""

from support import IS_CONTROL, build_client_driver, run_client_case, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=2) as cluster:
        await cluster.deploy_probe("ledger", 1 if IS_CONTROL else 2)
        await cluster.query_json("terminate", "ledger")
        await cluster.deploy_probe("ledger", 1)
        result, log = await run_client_case(cluster, "release_after_keyed_call"), await cluster.read_log("ledger")
        return [] if log == ["payment"] else [f"the call got {result=} and left {log=}"]


build_client_driver()
run_scenario(scenario)
