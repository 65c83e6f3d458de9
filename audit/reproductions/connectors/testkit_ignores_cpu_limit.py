# test: pass
"""The testkit and a cluster must agree on whether an upgrade with a slow `start` is accepted.

The `start` stays within its fuel and exceeds its CPU time. The control does a hundredth of the work.
"""

import json

from support import (
    IS_CONTROL,
    build_fixture,
    build_testkit_driver,
    deploy_fixture,
    run_scenario,
    run_testkit_case,
    start_cluster,
)

DIVISION_COUNT = 90_000 if IS_CONTROL else 9_000_000


async def scenario():
    observation = run_testkit_case("slow_start", DIVISION_COUNT)
    async with start_cluster(1, shard_count=1) as cluster:
        await deploy_fixture(cluster, "bank")
        arguments = json.dumps({"division_count": DIVISION_COUNT})
        result = await cluster.run_command("upgrade", "bank", build_fixture(), arguments)
    description = f"testkit: {observation:.150}; cluster: exit_code={result.exit_code} {result.stderr:.150}"
    print(description)
    return [] if (observation == "upgraded") == (result.exit_code == 0) else [description]


build_fixture()
build_testkit_driver()
run_scenario(scenario)
