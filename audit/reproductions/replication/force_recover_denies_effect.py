# test: pass
"""`force-recover` does not report a shard as unchanged after it has forced that shard.

Two replicas are lost, and the survivor's packets to the control group's leader are dropped. The control drops none.
"""

import asyncio

from harness import IS_CONTROL, PromiseViolation, deploy_counter, open_cluster, print_status, run_reproduction

SHARD = 2


async def run_scenario() -> str:
    async with open_cluster(6, shard_count=2, has_proxy=True) as (cluster, _):
        await deploy_counter(cluster, "counter", SHARD)
        await asyncio.sleep(3)
        entry, control_leader = await cluster.get_shard_status(SHARD), (await cluster.get_shard_status(0))["leader"]
        survivor = entry["leader"]
        assert control_leader not in entry["replicas"]
        cluster.block_directions([] if IS_CONTROL else [(survivor, control_leader)])
        for node in set(entry["replicas"]) - {survivor}:
            await cluster.stop_node(node)
        await asyncio.sleep(4)
        result = await cluster.run_command(
            "cluster", "force-recover", SHARD, survivor, "--accept-data-loss", "--timeout", 30
        )
        await asyncio.sleep(2)
        await print_status(cluster)
        is_forced = (await cluster.list_shards())[SHARD]["leader"] == survivor
        if result.exit_code != 0 or not is_forced:
            raise PromiseViolation(f"{is_forced=}, {result=}")
        return f"{is_forced=}, exit_code=0"


run_reproduction(run_scenario)
