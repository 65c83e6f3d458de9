# test: pass
"""The Rust client's argument `{None: 0}` must arrive as a map or be refused, not arrive as another argument's reference.

The control sends `{None: 0, "cash": 1}`.
"""

from support import build_client_driver, run_client_case, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)
        output = await run_client_case(cluster, "none_key")
        return [] if output.startswith("no reference") else [f"the map arrived as {output}"]


build_client_driver()
run_scenario(scenario)
