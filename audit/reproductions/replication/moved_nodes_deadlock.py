# test: pass
"""A node restarted at another address announces it, and a restarted cluster needs no operator.

Two nodes of three restart with intact disks and new addresses. The third keeps running, and both can reach it.
The control restarts both, but changes the address of only one.
"""

import signal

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

from audit.cluster import Cluster

RECOVERY_TIMEOUT_S = 60


def change_address(cluster: Cluster, node: int) -> None:
    path = cluster.get_node_directory(node) / "node.toml"
    path.write_text(path.read_text().replace(f'"{cluster.get_host(node)}:', f'"{cluster.get_host(100 + node)}:'))


async def run_scenario() -> str:
    async with open_cluster(3, shard_count=2) as (cluster, http):
        await deploy_counter(cluster, "counter", 1)
        await http.call_method("counter", "increment", amount=5)
        for node in (2, 3):
            await cluster.stop_node(node, signal.SIGTERM)
        moved_nodes = [2] if IS_CONTROL else [2, 3]
        for node in moved_nodes:
            change_address(cluster, node)
        for node in (2, 3):
            cluster.start_node(node)
        log_event(f"restarted nodes 2 and 3; moved_nodes={moved_nodes}")

        async def is_serving() -> bool:
            return await http.send_once("components/counter/call/get", {}, None, 3, 1) == (200, {"result": 5})

        has_recovered = await wait_until(is_serving, RECOVERY_TIMEOUT_S)
        await print_status(cluster)
        if not all(map(cluster.is_running, cluster.nodes)):
            raise RuntimeError("a node has exited")
        if not has_recovered:
            raise PromiseViolation(
                f"no shard serves after {RECOVERY_TIMEOUT_S} s, although all nodes run on intact disks"
            )
        return f"the cluster serves after moved_nodes={moved_nodes} changed their addresses"


run_reproduction(run_scenario)
