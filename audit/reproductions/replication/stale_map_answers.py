# test: pass
"""Commands do not answer from the map of a node that is cut off.

Node 1, which leads the control group, loses every link to its peers. A shard is added and a token revoked. Commands
whose only endpoint is node 1 must show both changes. The control leaves the links alone.
"""

import asyncio
import json
import re

from harness import IS_CONTROL, PromiseViolation, deploy_counter, open_cluster, run_reproduction

STALE_NODE = 1
PEERS = (2, 3, 4)


async def run_scenario() -> str:
    async with open_cluster(4, has_proxy=True, shard_count=1) as (cluster, _):
        config = cluster.config_path.read_text()
        for name, node in (("stale", STALE_NODE), ("current", PEERS[0])):
            endpoint = re.search(rf'"{re.escape(cluster.get_host(node))}:\d+"', config)[0]
            text = re.sub(r"endpoints = \[.*?\]", f"endpoints = [{endpoint}]", config, flags=re.DOTALL)
            (cluster.directory / f"{name}.toml").write_text(text)
        token = await cluster.query_json("token", "create", "departed", "--viewer")
        if not IS_CONTROL:
            cluster.block_directions(link for peer in PEERS for link in ((STALE_NODE, peer), (peer, STALE_NODE)))
            await asyncio.sleep(5)
        cluster.config_path = cluster.directory / "current.toml"
        (shard,) = (await cluster.query_json("cluster", "add-shard"))["shards"]
        await deploy_counter(cluster, "counter", shard)
        await cluster.run_command("token", "revoke", token["id"])

        cluster.config_path = cluster.directory / "stale.toml"
        errors = []
        if any(entry["id"] == token["id"] for entry in await cluster.query_json("token", "list")):
            errors.append("token list has the revoked token")
        if shard not in [entry["shard"] for entry in await cluster.list_shards()]:
            errors.append(f"cluster status lacks shard={shard}")
        if f"c{shard}." not in json.dumps(await cluster.query_json("list")):
            errors.append(f"list lacks the component of shard={shard}")
        if errors:
            raise PromiseViolation("; ".join(errors))
        return "every command showed the changes"


run_reproduction(run_scenario)
