# test: fail
# known issue: Hangs and crashes
# trigger: A dead voter of three is being demoted, and the leader loses its disk before the follower learns that the
#   demotion committed
# effect: The shard has no leader. This is [inherent](journal/bugs/recreated-voter.md): two of the follower's three
#   voters are faulty.
# avoid: Start the dead node, or run `cluster recover`.
"""Once a dead voter's demotion has committed, the group must survive the loss of its leader's disk without an operator.

Node 3 dies, and the replica count drops to 2. Node 1 is killed as soon as it has applied a demotion, before node 2
has learned that it committed. The control kills node 1 after both nodes have applied every demotion.
"""

import asyncio
import re

from harness import IS_CONTROL, PromiseViolation, log_event, open_cluster, print_status, run_reproduction, wait_until

ATTEMPT_COUNT = 20
RECOVERY_TIMEOUT_S = 20
DEMOTION_PATTERN = re.compile(r"applied a membership shard=(\d+) voters=\{NodeId\(1\), NodeId\(2\)\}")


async def run_attempt() -> bool:
    """Returns whether the attempt hit its trigger."""
    async with open_cluster(3, shard_count=3) as (cluster, _):

        def list_demoted_shards(node: int) -> set[int]:
            return set(map(int, DEMOTION_PATTERN.findall(cluster.get_log_path(node).read_text())))

        await cluster.stop_node(3)
        await asyncio.sleep(3)
        command = asyncio.create_task(cluster.run_command("cluster", "set-replicas", 2, "--no-wait", "--timeout", 5))
        async with asyncio.timeout(30):
            while not list_demoted_shards(1):
                await asyncio.sleep(0)
        await asyncio.sleep(10 if IS_CONTROL else 0)
        await cluster.stop_node(1)
        await command
        await asyncio.sleep(1)
        shards = list_demoted_shards(1) - (set() if IS_CONTROL else list_demoted_shards(2))
        log_event(f"checking shards={shards}")
        if not shards:
            return False
        cluster.wipe_node(1)
        cluster.start_node(1)

        async def has_leaders() -> bool:
            status = await cluster.get_status() or {"shards": []}
            return shards <= {entry["shard"] for entry in status["shards"] if entry["leader"]}

        if await wait_until(has_leaders, RECOVERY_TIMEOUT_S):
            return True
        await print_status(cluster)
        if not (cluster.is_running(1) and cluster.is_running(2)):
            raise RuntimeError("a node has exited")
        raise PromiseViolation(f"one of shards={shards} has no leader after {RECOVERY_TIMEOUT_S} s")


async def run_scenario() -> str:
    for _ in range(ATTEMPT_COUNT):
        if await run_attempt():
            return "every group recovered"
    raise RuntimeError(f"missed trigger: node=2 learned of every commit in attempt_count={ATTEMPT_COUNT}")


run_reproduction(run_scenario)
