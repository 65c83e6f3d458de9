# test: pass
# test: fail --crash
# known issue: Other defects
# trigger: A Rust process with a manual session releases a name, and crashes before it discards the result that returned
#   it
# effect: The object is not freed until the session ends or a successor releases the name again.
# avoid: Discard the result first.
"""An object must be freed after a manual Rust session has released it and discarded its result, in either order.

The control discards first. With `--crash` the process exits between the two, and its successor discards the results.
"""

import sys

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
        if "--crash" in sys.argv:
            assert await run_client_case(cluster, "exit_after_release") == "released"
            assert await run_client_case(cluster, "discard_results") == "discarded"
        else:
            assert await run_client_case(cluster, "release_first") == "released"
        count = await count_children(cluster, "bank", timeout_s=10)
        return [f"object_count={count} remain after every release and discard succeeded"] if count else []


build_fixture()
build_client_driver()
run_scenario(scenario)
