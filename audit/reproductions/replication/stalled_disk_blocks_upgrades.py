# test: pass requires=root
"""One node's slow disk needs no operator. It needs root.

The disk of node 1 stops completing writes. Components of a shard without a replica on that node are then deployed
and upgraded, each with a new module. The control stalls the disk of another node that holds no replica of that shard.
"""

import time

from harness import COUNTER_MODULE, IS_CONTROL, PromiseViolation, log_event, open_cluster, run_reproduction
from loop_disks import LoopDiskCluster, enter_mount_namespace

COMMAND_TIMEOUT_S = 60
MODULE_NAMES = ("bench_counter", "delivery_recorder", "test_probe", "multiplier")


async def run_scenario() -> str:
    async with open_cluster(6, (), LoopDiskCluster, shard_count=6) as (cluster, _):
        stalled_node = 3 if IS_CONTROL else 1
        shard = next(entry["shard"] for entry in await cluster.list_shards() if not {1, 3} & set(entry["replicas"]))
        await cluster.query_json("deploy", "counter", COUNTER_MODULE, "--shard", shard)
        cluster.freeze_disk(stalled_node)
        # An upload only starts a compilation.
        commands = [("upload", COUNTER_MODULE.with_stem(name)) for name in MODULE_NAMES]
        for command in [*commands, ("upgrade", "counter", COUNTER_MODULE.with_stem("counter_v2"))]:
            start_s = time.monotonic()
            result = await cluster.run_command(*command, "--timeout", COMMAND_TIMEOUT_S)
            duration_s = time.monotonic() - start_s
            log_event(f"{command[0]} {command[-1].name}: exit_code={result.exit_code} after {duration_s:.1f} s")
            if result.exit_code != 0 and duration_s < COMMAND_TIMEOUT_S:
                raise RuntimeError(result.stderr)
            if result.exit_code != 0:
                raise PromiseViolation(
                    f"{command[0]} in shard={shard}, which has no replica on stalled_node={stalled_node}, got no answer "
                    f"in {COMMAND_TIMEOUT_S} s; status is healthy: {await cluster.wait_until_healthy(2)}"
                )
            time.sleep(2)
        return f"the upgrade succeeded with stalled_node={stalled_node}"


enter_mount_namespace()
run_reproduction(run_scenario)
