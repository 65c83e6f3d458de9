# test: pass requires=root
"""A sole replica loses power, and damage erases its log from its last call on. It must not serve without that call.

It needs root. The power loss discards every write that the node has not synced. The control erases nothing.
"""

import subprocess

from harness import IS_CONTROL, PromiseViolation, deploy_counter, open_cluster, run_reproduction
from loop_disks import LoopDiskCluster, enter_mount_namespace


async def run_scenario() -> str:
    async with open_cluster(1, (), LoopDiskCluster, shard_count=1, replica_count=1) as (cluster, _):
        await deploy_counter(cluster, "counter", 1)
        directory = cluster.get_node_directory(1)
        subprocess.run(["sync", "--file-system", directory], check=True)
        segments = {path: path.read_bytes() for path in (directory / "store/log").glob("*.log")}
        await cluster.query_json("call", "counter", "increment", '{"amount": 5}')
        cluster.fail_disk(1)
        await cluster.stop_node(1)
        cluster.remount_disk(1)
        if not IS_CONTROL:
            for path, contents in segments.items():
                path.write_bytes(contents)
        cluster.start_node(1)
        result = await cluster.run_command("call", "counter", "get", "--timeout", 10)
        if result.exit_code == 0 and result.stdout.strip() != "5":
            raise PromiseViolation(f"total={result.stdout.strip()}, expected=5")
        if result.exit_code != 0 and (IS_CONTROL or "was synced up to" not in cluster.get_log_path(1).read_text()):
            raise RuntimeError(f"the node reported no damage, but {result=}")
        return f"exit_code={result.exit_code}, stdout={result.stdout!r}"


enter_mount_namespace()
run_reproduction(run_scenario)
