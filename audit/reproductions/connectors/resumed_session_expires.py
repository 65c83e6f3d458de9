# test: pass
"""A resumed Rust session with an idle timeout of 2 s must stay alive while its client is connected.

The control does not resume it.
"""

from support import build_client_driver, build_fixture, deploy_fixture, run_client_case, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await deploy_fixture(cluster, "bank")
        observation = await run_client_case(cluster, "short_timeout")
        return [] if observation == "Ok(())" else [f"an import after 12 s returned {observation}"]


build_fixture()
build_client_driver()
run_scenario(scenario)
