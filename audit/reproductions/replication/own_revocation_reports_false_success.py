# test: pass
"""If `token revoke` prints "Revoked" for its own token, that token is revoked.

Node 3 is cut off before the token is created. For each chunk that the command sends, one run loses its connections to
the other two nodes at that chunk. The control creates the token before the partition.
"""

import asyncio
from asyncio import StreamReader, StreamWriter

from client_proxies import ClientProxyCluster
from harness import IS_CONTROL, PromiseViolation, log_event, open_cluster, run_reproduction

ISOLATED_NODE = 3
UNLIMITED_CHUNK_COUNT = 1 << 30


class DisconnectingCluster(ClientProxyCluster):
    remaining_chunk_count = UNLIMITED_CHUNK_COUNT

    async def copy_bytes(self, node: int, reader: StreamReader, writer: StreamWriter, is_request: bool) -> None:
        while data := await reader.read(1 << 18):
            if node != ISOLATED_NODE and is_request:
                self.remaining_chunk_count -= 1
                if self.remaining_chunk_count < 0:
                    break
            writer.write(data)
            await asyncio.sleep(0.04)  # Combines the writes of one round trip into one chunk.
        writer.close()


async def run_scenario() -> str:
    async with open_cluster(3, (), DisconnectingCluster, shard_count=1, has_proxy=True) as (cluster, _):
        directions = [(node, ISOLATED_NODE)[::step] for node in (1, 2) for step in (1, -1)]
        if not IS_CONTROL:
            cluster.block_directions(directions)
            await asyncio.sleep(2)
        config_path = cluster.directory / "alice.toml"
        token = await cluster.query_json("token", "create", "alice", "--operator", "--write-config", config_path)
        await asyncio.sleep(1)
        cluster.block_directions(directions)
        for chunk_count in range(4, 30):
            cluster.remaining_chunk_count = chunk_count
            result = await cluster.run_command("token", "revoke", token["id"], "--config", config_path, "--timeout", 5)
            cluster.remaining_chunk_count = UNLIMITED_CHUNK_COUNT
            log_event(f"chunk_count={chunk_count}: {result}")
            await asyncio.sleep(2 if result.exit_code == 0 else 0)
            if token["id"] not in [row["id"] for row in await cluster.query_json("token", "list")]:
                return f"no run reported success before the revocation at chunk_count={chunk_count}"
            if result.exit_code == 0:
                listing = await cluster.run_command("token", "list", "--config", config_path, "--timeout", 5)
                raise PromiseViolation(f"stdout={result.stdout!r}, but a command with that token returns {listing}")
        raise RuntimeError("no run revoked the token")


run_reproduction(run_scenario)
