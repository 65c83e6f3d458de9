# test: pass --warning
# test: pass
# test: pass --removed-node
"""A revocation takes effect everywhere.

A token is revoked while node 4 is cut off from its peers, and is presented to that node once the command returns.
The control leaves the links alone. With `--warning` it suffices that `token revoke` names the node.

With `--removed-node`, node 4 is removed while it is down, and starts alone. A client with the reissued
`ca.pem` must not send its token to that node.
"""

import asyncio
import re
import sys

from harness import IS_CONTROL, PromiseViolation, open_cluster, run_reproduction

from audit.cluster import CLIENT_PORT, Cluster

NODE = 4
PEERS = (1, 2, 3)


async def is_node_reached(cluster: Cluster, config: str) -> bool:
    """Whether `NODE`, as the only endpoint of `config`, answers a request for the cluster's status."""
    path = cluster.directory / "single-endpoint.toml"
    endpoints = f'endpoints = ["{cluster.get_host(NODE)}:{CLIENT_PORT}"]'
    path.write_text(re.sub(r"endpoints = \[.*?\]", endpoints, config, flags=re.DOTALL))
    return bool((await cluster.run_command("cluster", "status", "--json", "--timeout", 10, "--config", path)).stdout)


async def revoke_token(cluster: Cluster) -> str:
    path = cluster.directory / "departed.toml"
    token = await cluster.query_json("token", "create", "departed", "--viewer", "--write-config", path)
    if not IS_CONTROL:
        cluster.block_directions(link for peer in PEERS for link in ((NODE, peer), (peer, NODE)))
        await asyncio.sleep(3)
    revocation = await cluster.run_command("token", "revoke", token["id"])
    if revocation.exit_code != 0:
        raise RuntimeError(revocation.stderr)
    if "--warning" in sys.argv:
        if revocation.stderr.endswith(f": {NODE}") == IS_CONTROL:
            raise PromiseViolation(f"token revoke printed stderr={revocation.stderr!r}")
        return "token revoke named exactly the nodes that lack the revocation"
    if await is_node_reached(cluster, path.read_text()):
        raise PromiseViolation(f"node={NODE} accepts the revoked token")
    return f"node={NODE} refuses the revoked token"


async def remove_node(cluster: Cluster) -> str:
    await cluster.query_json("cluster", "drain", NODE)
    await cluster.stop_node(NODE)
    await cluster.query_json("cluster", "remove", NODE)
    for peer in PEERS:
        await cluster.stop_node(peer)
    cluster.start_node(NODE)
    await asyncio.sleep(3)
    if await is_node_reached(cluster, cluster.config_path.read_text()):
        raise PromiseViolation(f"the client sent its token to the removed node={NODE}")
    return f"the client refuses the removed node={NODE}"


async def run_scenario() -> str:
    async with open_cluster(4, has_proxy=True, shard_count=1) as (cluster, _):
        return await (remove_node if "--removed-node" in sys.argv else revoke_token)(cluster)


run_reproduction(run_scenario)
