# test: manual 1 60
"""Groups of two and three voters lose no commit with one wiped or rolled-back disk at a time, and recover alone.

Arguments: SEED DURATION_S. The faulty node is also killed, cut off or wiped again during its recovery.
The control only restarts it.
"""

import asyncio
import random
import subprocess
import sys
import time

from harness import IS_CONTROL, PromiseViolation, log_event, open_cluster, print_status, run_reproduction
from ledger_workload import LedgerWorkload, build_ledger

from audit.faults import SMALL_STORE_FLAGS

SEED, DURATION_S = int(sys.argv[1]), float(sys.argv[2])


async def run_scenario() -> str:
    generator, module, round_count = random.Random(SEED), build_ledger(), 0
    options = {"shard_count": 3, "replica_count": 2, "has_proxy": True}
    async with open_cluster(2 + SEED % 2, SMALL_STORE_FLAGS, **options) as (cluster, http):
        workload = LedgerWorkload(cluster, http, SEED, 0.01)
        await workload.start_clients(module)
        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            node, round_count = generator.choice(cluster.nodes), round_count + 1
            copy = cluster.directory / f"copy-{node}"
            actions = generator.choices(["wipe", "wipe", "save", "restore", "restart"], k=generator.randint(1, 3))
            if len(cluster.nodes) > 2 and generator.random() < 0.3:
                replica_count = generator.choice([2, 3])
                result = await cluster.run_command("cluster", "set-replicas", replica_count)
                log_event(f"replica_count={replica_count}: exit_code={result.exit_code}")
            log_event(f"node={node} actions={actions}")
            for action in actions:
                await cluster.stop_node(node)
                if action == "save":
                    subprocess.run(["rm", "-rf", copy], check=True)
                    subprocess.run(["cp", "-a", "--sparse=always", cluster.get_node_directory(node), copy], check=True)
                elif action == "wipe" and not IS_CONTROL:
                    cluster.wipe_node(node)
                elif action == "restore" and copy.exists() and not IS_CONTROL:
                    cluster.restore_disk(node, copy)
                cluster.start_node(node)
                await asyncio.sleep(generator.random() ** 2)
                if generator.random() < 0.3:
                    cluster.block_directions([(node, peer)[:: generator.choice([1, -1])] for peer in cluster.nodes])
                    await asyncio.sleep(generator.uniform(0, 1.5))
                    cluster.block_directions([])
            if not await cluster.wait_until_healthy(60):
                await print_status(cluster)
                raise PromiseViolation(f"the cluster is not healthy 60 s after actions={actions} on node={node}")
            await asyncio.sleep(generator.random())
        if not await workload.stop_clients(60):
            raise PromiseViolation("a call was not answered")
        if violations := await workload.find_violations():
            raise PromiseViolation(str(violations[:3]))
        return f"round_count={round_count}, call_count={sum(map(len, workload.history.values()))}"


run_reproduction(run_scenario, DURATION_S + 300)
