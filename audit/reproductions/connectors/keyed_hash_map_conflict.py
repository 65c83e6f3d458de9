# test: pass
"""A Rust keyed call that is repeated with an equal `HashMap` of arguments must get its stored outcome.

The control repeats clones of one map, which keep its iteration order.
"""

from support import (
    build_client_driver,
    build_fixture,
    deploy_fixture,
    read_log,
    run_client_case,
    run_scenario,
    start_cluster,
)


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await deploy_fixture(cluster, "bank")
        observation, log = await run_client_case(cluster, "hash_map"), await read_log(cluster, "bank")
        return [] if (observation, len(log)) == ("repeated", 1) else [f"{observation}; deliveries={log}"]


build_fixture()
build_client_driver()
run_scenario(scenario)
