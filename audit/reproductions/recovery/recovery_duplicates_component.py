# test: fail
# known issue: Lost data and wrong answers
# trigger: A recovered shard's lost commits reached an intact shard through another recovered one
# effect: One component runs in two shards, or a payment is made twice. The status is healthy.
# avoid: Replace every shard that was recovered together.
"""After `cluster recover` and `replace-shards`, one component runs in two shards.

Shards 1 and 3 share their nodes. While one of those lags, an account moves from shard 1 to shard 3, and 15 s later to
shard 2. The other two nodes are then lost. `--control` makes the first move before the node lags.
"""

import asyncio

from support import COUNTER_MODULE, IS_CONTROL, open_cluster, write_endpoints
from vatwork import Client

from audit.faults import list_directions
from audit.verdict import PromiseViolation, log_event, run_reproduction


def deposit_through_shards(cluster):
    """Deposits 100 through a session in each of two shards, and returns both totals."""
    with Client(cluster.config_path) as client:
        accounts = [client.open_session(shard=shard).import_name("account") for shard in (1, 2)]
        return [account.call("increment", amount=100) for account in accounts]


async def run_scenario():
    async with open_cluster(6, shard_count=3, has_proxy=True) as (cluster, _):

        async def move_account(shard):
            await cluster.query_json("move", "account", "--shard", shard, "--max-pause", "5s")

        await cluster.query_json("deploy", "account", COUNTER_MODULE, "--shard", 3)
        for shard in (1, 3)[: 1 + IS_CONTROL]:
            await move_account(shard)
        await asyncio.sleep(3)
        entries = [await cluster.get_shard_status(shard) for shard in (1, 3)]
        survivor = min({*entries[0]["replicas"]} - {entry["leader"] for entry in entries})
        nodes = [node for node in entries[0]["replicas"] if node != survivor]
        cluster.block_directions(list_directions([survivor], nodes))
        await asyncio.sleep(0.2)
        await move_account(3)
        await asyncio.sleep(15)
        await move_account(2)
        await asyncio.gather(*map(cluster.stop_node, nodes))
        cluster.block_directions([])
        cluster.nodes = [node for node in cluster.nodes if node not in nodes]
        write_endpoints(cluster)
        await asyncio.sleep(1)
        log_event(f"recovered: {await cluster.recover_cluster(nodes)}")
        await asyncio.sleep(3)
        shards = [entry["shard"] for entry in await cluster.list_shards() if entry["health"] == "unavailable"]
        log_event(f"replaced: {await cluster.query_json('cluster', 'replace-shards', *shards, '--accept-data-loss')}")
        totals = await asyncio.to_thread(deposit_through_shards, cluster)
        recount = await cluster.run_command("recount")
        description = f"two deposits of 100 returned {totals=}; recount: {recount.stdout.splitlines()[-1]}"
        if totals != [100, 200] or recount.exit_code:
            raise PromiseViolation(description)
        return description


run_reproduction(run_scenario)
