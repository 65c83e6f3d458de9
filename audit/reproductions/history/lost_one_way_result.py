# test: manual
"""After `replace-shards`, each one-way result whose resolver was lost must leave one dead letter, and no other may.

The router passes 5 resolvers to a component in the lost shard and 3 to one in an intact shard. The control loses no shard.
"""

import asyncio
import json
import sys

import support

IS_CONTROL = "--control" in sys.argv


async def judge_run():
    module = support.build_module("trader.rs")
    async with support.start_cluster(9, shard_count=3) as cluster:
        _, _, lost_shard, _ = await cluster.list_shards()
        for name, shard in (("router", 1), ("intact", 1), ("lost", 2)):
            await cluster.query_json("deploy", name, module, "--shard", shard)

        async def call_method(name, method, **arguments):
            return (await cluster.run_command("call", name, method, json.dumps(arguments))).parse_json()

        for holder in ["lost"] * 5 + ["intact"] * 3:
            await cluster.query_json(
                "call", "--one-way", "router", "delegate", json.dumps({"holder": {"$ref": f"root:{holder}"}})
            )
        while await call_method("lost", "count_held") < 5:
            await asyncio.sleep(0.2)
        if not IS_CONTROL:
            survivor, *lost_nodes = sorted(lost_shard["replicas"], key=lambda node: node == lost_shard["leader"])
            await cluster.stop_node(survivor)
            await call_method(
                "lost",
                "configure",
                peers=[{"$ref": "root:intact"}],
                spawner=[{"$ref": "spawner"}, (await cluster.run_command("upload", module)).stdout.strip()],
            )
            await call_method("lost", "relay", id="lost", peer=0)
            while not await call_method("intact", "read_events", start_index=0):
                await asyncio.sleep(0.2)
            for node in lost_nodes:
                await cluster.stop_node(node)
            cluster.start_node(survivor)
            await cluster.recover_cluster(lost_nodes)
            for _ in range(40):
                await asyncio.sleep(1)
                if "replace-shards" in (await cluster.run_command("cluster", "status")).stdout:
                    break
            print(await cluster.query_json("cluster", "replace-shards", 2, "--accept-data-loss"))
        await asyncio.sleep(5)
        letters, recount = await cluster.query_json("dead-letters", "router"), await cluster.run_command("recount")
        print(letters[:1], recount.stdout[-300:])
    return len(letters) != (0 if IS_CONTROL else 5) or recount.exit_code != 0, f"{len(letters)=} {recount.exit_code=}"


support.run_and_exit(judge_run)
