# test: pass requires=root
"""Many components that write at full speed must not make their node run out of disk space.

It needs root. The control has one component. The disk is scaled down, to limit the writes.
"""

import asyncio
import shutil

from harness import BINARY, IS_CONTROL, PromiseViolation, open_cluster, run_reproduction, wait_until
from loop_disks import LoopDiskCluster, enter_mount_namespace

from audit.modules import prepare_modules

WRITER_COUNT = 1 if IS_CONTROL else 12
OBSERVATION_DURATION_S = 30
MIN_FREE_BYTES = 32 << 20
MAX_WINDOW_COUNT = 5


async def run_scenario() -> str:
    modules = prepare_modules(BINARY, ["stressor"])
    async with open_cluster(1, (), LoopDiskCluster, shard_count=4, replica_count=1) as (cluster, _):
        names = [f"writer{index}" for index in range(WRITER_COUNT)]
        for index, name in enumerate(names):
            await cluster.query_json("deploy", name, modules / "stressor.wasm", "--shard", 1 + index % 4)
        arguments = '{"row_count": 4, "row_bytes": 100000}'
        await asyncio.gather(*(cluster.run_command("call", name, "insert_repeatedly", arguments) for name in names))
        free_bytes = []

        async def has_exited() -> bool:
            free_bytes.append(shutil.disk_usage(cluster.get_node_directory(1)).free)
            return not cluster.is_running(1)

        async def has_filled_disk() -> bool:
            usage = shutil.disk_usage(cluster.get_node_directory(1))
            return await has_exited() or usage.used > usage.total / 2

        for _ in range(MAX_WINDOW_COUNT):
            sample_count = len(free_bytes)
            if await wait_until(has_filled_disk, 60):
                break
            if sample_count and min(free_bytes[sample_count:]) >= min(free_bytes[:sample_count]):
                raise PromiseViolation("the writers have stalled: disk usage reached no new maximum in 60 s")
        else:
            raise RuntimeError("missed trigger: the disk is less than half full")
        if await wait_until(has_exited, OBSERVATION_DURATION_S):
            raise PromiseViolation(f"the node exited: {cluster.get_log_path(1).read_text()[-300:]!r}")
        verdict = f"min_free_mib={min(free_bytes) >> 20}, last_free_mib={free_bytes[-1] >> 20}"
        # Whether a full disk stops the node depends on which write comes next.
        if min(free_bytes) < MIN_FREE_BYTES:
            raise PromiseViolation(verdict)
        return verdict


enter_mount_namespace()
run_reproduction(run_scenario, 410)
