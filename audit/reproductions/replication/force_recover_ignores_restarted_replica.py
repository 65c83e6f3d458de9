# test: pass
"""`force-recover` refuses a survivor if a reachable replica has a newer log.

Node 3 misses an acknowledged write. All nodes then lose power, and node 1 never returns. The operator names node 3 as the
survivor, while node 2 runs with the write in its log. The control keeps node 2 running instead of restarting it.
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

SHARD = 1


async def run_scenario() -> str:
    async with open_cluster(3, shard_count=1) as (cluster, http):
        await deploy_counter(cluster, "counter", SHARD)
        await http.call_method("counter", "increment", amount=1)
        await asyncio.sleep(1)
        await cluster.stop_node(3)
        if await http.call_method("counter", "increment", amount=10) != 11:
            raise RuntimeError("an increment ran twice")
        await cluster.stop_node(1)
        if not IS_CONTROL:
            await cluster.stop_node(2)
            cluster.start_node(2)
        cluster.start_node(3)

        positions = {}

        async def are_both_replicas_reported() -> bool:
            for entry in (await cluster.get_status() or {"nodes": []})["nodes"]:
                for replica in (entry["status"] or {"replicas": []})["replicas"]:
                    if replica["shard"] == SHARD:
                        positions[entry["node"]] = {k: replica[k] for k in ("last_term", "last_index", "applied_index")}
            return set(positions) == {2, 3}

        if not await wait_until(are_both_replicas_reported, 30):
            raise RuntimeError(f"nodes 2 and 3 do not both answer: {positions}")
        log_event(f"replicas of shard={SHARD}: {positions}")
        result = await cluster.run_command("cluster", "force-recover", SHARD, 3, "--accept-data-loss")
        log_event(f"force-recover with node=3: {result}")
        if result.exit_code != 0:
            if "newer log" not in result.stderr:
                raise RuntimeError(f"force-recover failed for another reason: {result.stderr}")
            return "force-recover refused the survivor with the older log"
        await cluster.query_json("cluster", "force-recover", 0, 2, "--accept-data-loss")
        total = await http.call_method("counter", "get")
        await print_status(cluster)
        if total != 11:
            raise PromiseViolation(
                f"force-recover accepted node=3 although the reachable node=2 had a newer log; total={total} "
                "after acknowledged increments of 1 and 10"
            )
        return "the acknowledged write survived"


run_reproduction(run_scenario, 120)
