# test: pass
"""A delayed copy of a successful `force-recover` does not force the shard again.

Two replicas are permanently lost. The node that accepts the command's request pauses, so the command resends it through
another node and succeeds. The shard grows back to three voters. The survivor is then cut off from the other two, which
confirm writes, and the paused node resumes. The control pauses that node after the command instead.
"""

import asyncio

from harness import (
    IS_CONTROL,
    PromiseViolation,
    deploy_counter,
    log_event,
    open_cluster,
    print_status,
    run_reproduction,
    wait_until,
)

SHARD = 2


async def run_scenario() -> str:
    async with open_cluster(6, shard_count=2, has_proxy=True) as (cluster, http):
        await deploy_counter(cluster, "counter", SHARD)
        await asyncio.sleep(3)
        entry, gateway = await cluster.get_shard_status(SHARD), (await cluster.get_shard_status(0))["leader"]
        survivor = entry["leader"]
        lost_nodes = set(entry["replicas"]) - {survivor}
        assert gateway not in entry["replicas"]
        # The command waits 5 s for the status of these nodes before it sends its request.
        for node in lost_nodes:
            cluster.pause_node(node)
        await asyncio.sleep(3)
        command = asyncio.create_task(
            cluster.run_command("cluster", "force-recover", SHARD, survivor, "--accept-data-loss")
        )
        await asyncio.wait([command], timeout=None if IS_CONTROL else 4.7)
        cluster.pause_node(gateway)
        result = await command
        log_event(f"force-recover: {result}")
        assert result.exit_code == 0
        for node in lost_nodes:
            await cluster.stop_node(node)

        async def is_shard_healthy() -> bool:
            return (await cluster.list_shards())[SHARD]["health"] == "healthy"

        assert await wait_until(is_shard_healthy, 60)
        await print_status(cluster)
        peers = set((await cluster.get_shard_status(SHARD))["replicas"]) - {survivor}
        cluster.block_directions([(survivor, node)[::step] for node in peers for step in (1, -1)])
        await asyncio.sleep(3)
        path, expected = "components/counter/call/increment", 0
        for _ in range(10):
            expected += (await http.send_once(path, {"amount": 1}, None, 10, min(peers)))[0] == 200
        cluster.resume_node(gateway)
        await asyncio.sleep(4)
        cluster.block_directions([])
        await asyncio.sleep(5)
        await cluster.wait_until_healthy(30)
        await print_status(cluster)
        force_count = cluster.get_log_path(survivor).read_text().count("forcing this replica")
        total = (await cluster.run_command("call", "counter", "get", "--timeout", 20)).stdout.strip()
        verdict = f"{force_count=}, {total=} after {expected} confirmed increments"
        if force_count != 1 or total != str(expected):
            raise PromiseViolation(verdict)
        return verdict


run_reproduction(run_scenario)
