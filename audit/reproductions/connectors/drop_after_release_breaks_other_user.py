# test: pass
"""Dropping a Rust `Reference` must not release a name that another user of the keyed session holds.

The owner released the name and received it again, 12 s before the other user received it. The control omits the release.
"""

from support import build_client_driver, run_client_case, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)
        result = await run_client_case(cluster, "drop_after_release")
        return [] if result == "Ok(())" else [f"the other user's call has result={result}"]


build_client_driver()
run_scenario(scenario)
