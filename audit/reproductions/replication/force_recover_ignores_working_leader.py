# test: pass
"""`force-recover` refuses a shard that has a working leader, and overlooks no reachable replica.

A follower of an idle shard is cut off from the other two replicas, and the command reaches all. The control commits one
write after the cut, so that the leader's log is newer.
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
)

SHARD = 2


async def run_scenario() -> str:
    async with open_cluster(6, shard_count=2, has_proxy=True) as (cluster, http):
        await deploy_counter(cluster, "counter", SHARD)
        await asyncio.sleep(3)
        entry = await cluster.get_shard_status(SHARD)
        leader = entry["leader"]
        follower = max(set(entry["replicas"]) - {leader})
        cluster.block_directions([(follower, node)[::step] for node in entry["replicas"] for step in (1, -1)])
        path, expected = "components/counter/call/increment", 0
        await asyncio.sleep(3)
        if IS_CONTROL:
            expected += (await http.send_once(path, {"amount": 1}, None, 10, leader))[0] == 200
        result = await cluster.run_command("cluster", "force-recover", SHARD, follower, "--accept-data-loss")
        log_event(f"force-recover of node={follower} while node={leader} leads: {result}")
        for _ in range(10):
            expected += (await http.send_once(path, {"amount": 1}, None, 10, leader))[0] == 200
        cluster.block_directions([])
        await asyncio.sleep(5)
        await cluster.wait_until_healthy(30)
        await print_status(cluster)
        if (total := await http.call_method("counter", "get")) != expected:
            raise PromiseViolation(f"exit_code={result.exit_code}; total={total} after {expected} confirmed increments")
        return f"exit_code={result.exit_code}, total={total}"


run_reproduction(run_scenario)
