# test: pass requires=release-0.2
"""A store that release 0.2 serves, and closes cleanly, also serves after an upgrade.

An earlier upgrade was undone by copying the saved directory over the current one, as `cp -a` and `tar x` do, which
keeps `synced-position`. The control deletes that file.
"""

import os
import shutil
import signal
from pathlib import Path

from harness import BINARY, IS_CONTROL, PromiseViolation, open_cluster, require_healthy, run_reproduction

from audit.cluster import Cluster

PREVIOUS_BINARY = Path(os.environ["VATWORK_0_2_BINARY"])


class PreviousBinaryCluster(Cluster):
    def __init__(self, _: Path, directory: Path, node_flags: list[str]) -> None:
        super().__init__(PREVIOUS_BINARY, directory, node_flags)


async def run_scenario() -> str:
    node_count = int(os.environ.get("NODE_COUNT", 3))
    async with open_cluster(node_count, (), PreviousBinaryCluster, shard_count=1) as (cluster, _):

        async def stop_nodes() -> None:
            for node in cluster.nodes:
                await cluster.stop_node(node, signal.SIGTERM)

        def start_nodes(binary: Path) -> None:
            cluster.binary = binary
            for node in cluster.nodes:
                cluster.start_node(node)

        await stop_nodes()
        for node in cluster.nodes:
            shutil.copytree(cluster.get_node_directory(node), cluster.directory / f"copy-{node}")
        start_nodes(BINARY)
        await require_healthy(cluster)
        for index in range(20):
            await cluster.query_json("token", "create", f"viewer-{index}", "--viewer")
        await stop_nodes()
        for node in cluster.nodes:
            shutil.copytree(cluster.directory / f"copy-{node}", cluster.get_node_directory(node), dirs_exist_ok=True)
            if IS_CONTROL:
                (cluster.get_node_directory(node) / "store/log/synced-position").unlink()
        start_nodes(PREVIOUS_BINARY)
        await require_healthy(cluster)
        await cluster.query_json("token", "create", "after-downgrade", "--operator")
        await stop_nodes()
        start_nodes(BINARY)
        is_healthy = await cluster.wait_until_healthy(30)
        damaged_store_count = len(list(cluster.directory.glob("node-*/store.damaged-*")))
        if damaged_store_count or not is_healthy:
            raise PromiseViolation(f"is_healthy={is_healthy}, damaged_store_count={damaged_store_count}")
        return "the second upgrade succeeded"


run_reproduction(run_scenario)
