# test: pass
"""A `token revoke` that the cluster refused does not take effect later.

The command's first connection is held, so it resends elsewhere, is refused and exits with 1. The operator removes the
cause of the refusal, and the held bytes arrive. One run holds each chunk. The control holds nothing.
"""

import asyncio
import re

from client_proxies import ClientProxyCluster
from harness import IS_CONTROL, PromiseViolation, log_event, open_cluster, run_reproduction


async def run_scenario() -> str:
    async with open_cluster(3, (), ClientProxyCluster, shard_count=1) as (cluster, _):
        token = (await cluster.query_json("token", "list"))[0]["id"]
        for index in [*range(7, 19)] * (1 if IS_CONTROL else 4):
            cluster.release_event, cluster.held_chunk_index = asyncio.Event(), -1 if IS_CONTROL else index
            refusal = await cluster.run_command("token", "revoke", token)
            cluster.held_chunk_index = -1
            assert refusal.exit_code == 1 and re.search("last operator token|refused before", refusal.stderr), refusal
            other = await cluster.query_json("token", "create", "second", "--operator", "--new-client")
            cluster.release_event.set()
            await asyncio.sleep(1)
            result = await cluster.run_command("token", "revoke", other["id"])
            log_event(f"{index=}, {result=}")
            if result.exit_code != 0:
                raise PromiseViolation(f"after {refusal.stderr!r}, {token=} gets {result.stderr!r}")
    return "no refused revocation took effect"


run_reproduction(run_scenario)
