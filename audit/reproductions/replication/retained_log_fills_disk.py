# test: race requires=root
"""The log that a leader keeps for a stopped follower must not fill its disk.

It needs root. A component overwrites one row, so the state does not grow. The control stops no follower.
The disk and log_truncation_mib are scaled down, to limit the writes.
"""

import re
from pathlib import Path

from harness import BINARY, IS_CONTROL, PromiseViolation, open_cluster, run_reproduction, wait_until
from loop_disks import LoopDiskCluster, enter_mount_namespace

from audit.modules import prepare_modules


class SmallDiskCluster(LoopDiskCluster):
    disk_bytes = 128 << 20


async def run_scenario() -> str:
    modules = prepare_modules(BINARY, ["stressor"])
    async with open_cluster(3, ("--log-truncation-mib", "8"), SmallDiskCluster, shard_count=1) as (cluster, _):
        await cluster.query_json("deploy", "writer", modules / "stressor.wasm")
        leader = (await cluster.get_shard_status(1))["leader"]
        if not IS_CONTROL:
            await cluster.stop_node(next(node for node in cluster.nodes if node != leader))
        await cluster.query_json("call", "writer", "overwrite_repeatedly", '{"row_count": 1, "row_bytes": 100000}')

        async def is_finished() -> bool:
            if not cluster.is_running(leader):
                return True
            statistics = Path(f"/proc/{cluster.processes[leader].pid}/io").read_text()
            return int(re.search(r"\nwrite_bytes: (\d+)", statistics)[1]) > 2 * cluster.disk_bytes

        has_finished = await wait_until(is_finished, 60)
        if not cluster.is_running(leader):
            raise PromiseViolation(f"node={leader} exited: {cluster.get_log_path(leader).read_text()[-300:]!r}")
        if not has_finished:
            raise RuntimeError("missed trigger: the leader has written less than twice its disk's size")
        return "the leader still runs"


enter_mount_namespace()
run_reproduction(run_scenario)
