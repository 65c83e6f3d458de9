# test: pass
"""In a group of two voters, the intact one has a wiped one created again, without an operator.

A third node joins a cluster of two. Node 2 freezes just before the new learner catches up, and then loses its disk.
Node 3 is paused for a moment, to fix that order. In the control it catches up after node 2 has been detected as down.
"""

import asyncio

from harness import IS_CONTROL, PromiseViolation, log_event, open_cluster, print_status, run_reproduction

ATTEMPT_COUNT = 3
RECOVERY_TIMEOUT_S = 20


async def run_attempt() -> None:
    async with open_cluster(2, shard_count=1) as (cluster, _):

        async def wait_for_log_record(text: str) -> None:
            while text not in cluster.get_log_path(1).read_text():
                await asyncio.sleep(0.001)

        await cluster.add_node()
        await asyncio.wait_for(wait_for_log_record("placement changed"), 20)
        cluster.pause_node(3)
        await asyncio.wait_for(wait_for_log_record("applied a membership"), 20)
        cluster.pause_node(2)
        await asyncio.sleep(2 if IS_CONTROL else 0)
        cluster.resume_node(3)
        await asyncio.sleep(1)
        await cluster.stop_node(2)
        cluster.wipe_node(2)
        cluster.start_node(2)
        log_event("node=2 has an empty disk")
        if await cluster.wait_until_healthy(RECOVERY_TIMEOUT_S):
            return
        log_event(f"vouch for node=1: {await cluster.run_command('cluster', 'vouch', 1, '--accept-data-loss')}")
        await print_status(cluster)
        if not all(map(cluster.is_running, cluster.nodes)):
            raise RuntimeError("a node has exited")
        if shards := [entry["shard"] for entry in await cluster.list_shards() if not entry["leader"]]:
            raise PromiseViolation(f"shards={shards} have no leader after {RECOVERY_TIMEOUT_S} s, with one lost disk")
        raise RuntimeError("every shard has a leader, but the cluster is not healthy")


async def run_scenario() -> str:
    for _ in range(ATTEMPT_COUNT):
        await run_attempt()
    return f"every group recovered in attempt_count={ATTEMPT_COUNT}"


run_reproduction(run_scenario)
