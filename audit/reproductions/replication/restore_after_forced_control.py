# test: pass
"""A backup is restored with its own shard IDs, although a forced recovery of the control group has left a gap in them.

The control leaves out the forced recovery.
"""

import asyncio

from harness import IS_CONTROL, PromiseViolation, deploy_counter, open_cluster, require_healthy, run_reproduction


async def run_scenario() -> str:
    async with open_cluster(3, shard_count=1) as (source, _):
        if not IS_CONTROL:
            for node in (1, 2):
                await source.stop_node(node)
            for node in (1, 2):
                source.wipe_node(node)
                source.start_node(node)
            await asyncio.sleep(4)
            await source.recover_cluster()
            await require_healthy(source)
        added_shards = (await source.query_json("cluster", "add-shard", "--count", 2))["shards"]
        await deploy_counter(source, "counter", added_shards[-1])
        await source.query_json("call", "counter", "increment", '{"amount": 5}')
        archive = source.directory / "archive"
        await source.query_json("backup", archive)

        async with open_cluster(1, shard_count=1) as (target, target_http):
            await target.query_json("restore", archive)
            shards = [entry["shard"] for entry in await target.list_shards()]
            total = await target_http.call_method("counter", "get")
            if shards != [0, 1, *added_shards] or total != 5:
                raise PromiseViolation(f"the backup of added_shards={added_shards} gave shards={shards}, total={total}")
    return f"the restored cluster has shards={shards}"


run_reproduction(run_scenario)
