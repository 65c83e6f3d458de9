"""An object must be freed after a manual Rust session has released it and discarded its result, in either order.

The control discards first.
"""

from support import (
    build_client_driver,
    build_fixture,
    count_children,
    deploy_fixture,
    run_client_case,
    run_scenario,
    start_cluster,
)


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await deploy_fixture(cluster, "bank")
        assert await run_client_case(cluster, "release_first") == "released"
        count = await count_children(cluster, "bank", timeout_s=10)
        return [f"object_count={count} remain after every release and discard succeeded"] if count else []


build_fixture()
build_client_driver()
run_scenario(scenario)
