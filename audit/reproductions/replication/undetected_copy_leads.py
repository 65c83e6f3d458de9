# test: pass requires=release-0.1
# test: pass requires=release-0.2 --release-0.2
# test: pass --in-place
"""On a file-level copy of the data directory, a sole voter never leads alone.

A one-node cluster's directory is copied, the cluster grows to three nodes, and the first node restarts on the copy in a
partition. Default: release 0.1 wrote the copy, as when an operator takes one before an upgrade. The upgraded original
must serve without `vouch`. `--release-0.2`: the same with that release.
`--in-place`: the copy is from a running node, and is restored as by `rsync -a --delete`, which keeps unchanged files.
The control takes the copy from the stopped node after the upgrade, and restores it in the same way.
"""

import asyncio
import filecmp
import os
import re
import shutil
import signal
import sys
from pathlib import Path

from harness import (
    BINARY,
    COUNTER_MODULE,
    IS_CONTROL,
    PromiseViolation,
    deploy_counter,
    log_event,
    open_cluster,
    require_healthy,
    run_reproduction,
    wait_until,
)

from audit.cluster import CLIENT_PORT, Cluster

IS_IN_PLACE = "--in-place" in sys.argv
BINARY_VARIABLE = "VATWORK_0_2_BINARY" if "--release-0.2" in sys.argv else "VATWORK_PREVIOUS_BINARY"


class InitialBinaryCluster(Cluster):
    def __init__(self, binary: Path, directory: Path, node_flags: list[str]) -> None:
        super().__init__(binary if IS_IN_PLACE else Path(os.environ[BINARY_VARIABLE]), directory, node_flags)


def restore_changed_files(copy: Path, directory: Path) -> None:
    for path in list(directory.iterdir()):
        if path.is_dir():
            shutil.rmtree(path)
        elif not (copy / path.name).exists() or not filecmp.cmp(path, copy / path.name, shallow=False):
            path.unlink()
    for path in copy.iterdir():
        if not (directory / path.name).exists():
            (shutil.copytree if path.is_dir() else shutil.copy2)(path, directory / path.name)


async def run_scenario() -> str:
    options = {"shard_count": 1, "replica_count": 1, "has_proxy": True}
    async with open_cluster(1, cluster_type=InitialBinaryCluster, **options) as (cluster, http):
        directory, copy = cluster.get_node_directory(1), cluster.directory / "copy"
        if IS_IN_PLACE and not IS_CONTROL:
            cluster.pause_node(1)
            shutil.copytree(directory, copy)
            cluster.resume_node(1)
        else:
            if IS_CONTROL:
                await cluster.stop_node(1, signal.SIGTERM)
                cluster.binary = BINARY
                cluster.start_node(1)
                await require_healthy(cluster)
            await cluster.stop_node(1, signal.SIGTERM)
            shutil.copytree(directory, copy)
            cluster.binary = BINARY
            cluster.start_node(1)
            await require_healthy(cluster)
        await cluster.query_json("cluster", "set-replicas", 3)
        first_config, first_token = cluster.config_path.read_text(), cluster.token
        await cluster.add_node()
        await cluster.add_node()

        async def has_grown() -> bool:
            return all(len(shard["replicas"]) == 3 for shard in await cluster.list_shards())

        if not await wait_until(has_grown, 30):
            raise RuntimeError("the groups did not grow to three replicas")
        await require_healthy(cluster)
        await deploy_counter(cluster, "counter", 1)
        await http.call_method("counter", "increment", amount=10)
        await cluster.stop_node(1)
        if IS_IN_PLACE:
            restore_changed_files(copy, directory)
        else:
            cluster.restore_disk(1, copy)
        cluster.block_directions([(1, 2), (2, 1), (1, 3), (3, 1)])
        cluster.start_node(1)
        await asyncio.sleep(3)

        config_path = cluster.directory / "first-node.toml"
        endpoints = f'endpoints = ["{cluster.get_host(1)}:{CLIENT_PORT}"]'
        config_path.write_text(re.sub(r"endpoints = \[[^\]]*\]", endpoints, first_config))
        result = await cluster.run_command("deploy", "counter", COUNTER_MODULE, "--config", config_path, "--timeout", 5)
        log_event(f"deploy of the existing name at node=1: {result}")
        # The copy knows only the token from before the growth.
        token, cluster.token = cluster.token, first_token
        answer = await http.send_once("components/counter/call/increment", {"amount": 100}, None, 3, 1)
        cluster.token = token
        cluster.block_directions([])
        await asyncio.sleep(3)
        total = await http.send_once("components/counter/call/get", {}, None, 10, 2)
        if answer[0] == 200:
            raise PromiseViolation(
                f"after an acknowledged increment of 10, node=1 answered one of 100 with {answer}; "
                f"after the partition, node=2 answers {total}"
            )
        return f"node=1 did not serve from the copy; node=2 answers {total}"


run_reproduction(run_scenario, 120)
