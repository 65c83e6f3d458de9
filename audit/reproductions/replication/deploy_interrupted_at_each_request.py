# test: pass
# test: pass --replaces
"""A `deploy` that is repeated until it exits with 0 creates one component, although that terminates in between.

Each round kills the first run a little later, over a slow link, until one finishes. Whatever it created is then
terminated, like a contract that has paid. With `--replaces` each name has a predecessor. The control kills nothing.
"""

import asyncio
import contextlib
import itertools
import sys

from client_proxies import ClientProxyCluster
from harness import COUNTER_MODULE, IS_CONTROL, PromiseViolation, open_cluster, run_reproduction

ONE_WAY_DELAY_S = 0.02


async def run_interrupted_command(cluster: ClientProxyCluster, command: list, round_trip_count: int) -> bool:
    """Returns whether the command finished."""
    cluster.one_way_delay_s = ONE_WAY_DELAY_S
    process = await asyncio.create_subprocess_exec(cluster.binary, *command, "--config", cluster.config_path)
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(process.wait(), None if IS_CONTROL else 2 * ONE_WAY_DELAY_S * round_trip_count)
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    cluster.one_way_delay_s = 0
    return await process.wait() == 0


async def run_scenario() -> str:
    async with open_cluster(1, (), ClientProxyCluster, shard_count=1, replica_count=1) as (cluster, _):
        for index in itertools.count(1):
            name, label = f"contract-{index}", f"round={index}"
            command = ["deploy", name, COUNTER_MODULE, "--label", label]
            if "--replaces" in sys.argv:
                command += ["--replaces", (await cluster.deploy_name(name, COUNTER_MODULE))["component"]]
                await cluster.query_json("terminate", name)
            has_finished = await run_interrupted_command(cluster, command, index)
            for row in await cluster.query_json("list", "--label", label):
                await cluster.query_json("terminate", row["component"])
            report = await cluster.query_json(*command)
            rows = await cluster.query_json("list", "--all", "--label", label)
            expected_row = (report["component"], report["is_live"])
            if [(row["component"], row["status"] == "running") for row in rows] != [expected_row]:
                raise PromiseViolation(f"the repetition has {report=}, but the cluster has {rows=}")
            if has_finished:
                return f"round_count={index}"


run_reproduction(run_scenario, 300)
