# test: fail
# known issue: Lost data and wrong answers
# trigger: A shard is replaced from a deposed leader's log, and the dead letters of `cSHARD.0.0` are redelivered
# effect: A message from a [delivery that never committed](journal/bugs/uncommitted-result-answers-key.md#left-open)
#   arrives: a payee is credited, and its intact payer is not debited.
# avoid: Check each such letter against its sender's state before you redeliver it.
"""A replacement must not offer a message for redelivery that its intact sender never sent.

The leader of shard 2 is cut off, and runs a transfer to a suspended payee, which cannot commit. Under its successor both
accounts move to shard 1. The other two nodes are then lost, and shard 2 is replaced from the former leader's log. The
control cuts off a follower.
"""

import asyncio
import json
from pathlib import Path

from support import BINARY, IS_CONTROL, open_cluster, write_endpoints

from audit.builds import compile_module
from audit.faults import list_directions
from audit.verdict import PromiseViolation, run_reproduction

AMOUNT, NAMES = 100, ("payer", "payee")
MODULE = compile_module(BINARY, Path(__file__).with_name("account.rs"))


async def run_scenario():
    async with open_cluster(6, shard_count=2, has_proxy=True) as (cluster, http):
        await cluster.query_json("deploy", "payee", MODULE, "--shard", 2)
        await cluster.query_json("deploy", "payer", MODULE, "--shard", 2)
        await cluster.query_json("call", "payer", "set_payee", json.dumps({"payee": {"$ref": "root:payee"}}))
        await cluster.query_json("suspend", "payee")
        await asyncio.sleep(3)
        entry = await cluster.get_shard_status(2)
        survivor = min({*entry["replicas"]} - {entry["leader"]}) if IS_CONTROL else entry["leader"]
        lost_nodes = [node for node in entry["replicas"] if node != survivor]
        path, body = "components/payer/call/", {"amount": AMOUNT}
        assert (await http.send_once(f"{path}deposit_funds", body, "deposit", 5, survivor))[0] == 200
        cluster.block_directions(list_directions([survivor], cluster.nodes))
        await asyncio.sleep(0.1)
        status, _ = await http.send_once(f"{path}transfer_funds", body, "transfer", 2, survivor)
        assert status != 200, "the transfer was answered in the partition"
        for name in NAMES:
            await cluster.query_json("move", name, "--shard", 1, "--max-pause", "5s")
        await cluster.query_json("resume", "payee")
        await asyncio.gather(*map(cluster.stop_node, lost_nodes))
        cluster.block_directions([])
        cluster.nodes = [node for node in cluster.nodes if node not in lost_nodes]
        write_endpoints(cluster)
        await asyncio.sleep(2)
        await cluster.recover_cluster(lost_nodes)
        await asyncio.sleep(2)
        report = await cluster.query_json("cluster", "replace-shards", 2, "--accept-data-loss")
        assert not report["losses"]["2"]["components"], report
        letters = await cluster.run_command("dead-letters", "c2.0.0")
        await cluster.run_command("dead-letters", "c2.0.0", "--redeliver-all")
        await asyncio.sleep(3)
        balances = {name: await http.call_method(name, "deposit_funds", amount=0) for name in NAMES}
        description = f"{balances=} after one deposit of {AMOUNT}; letters={letters.stdout}"
        if sum(balances.values()) != AMOUNT:
            raise PromiseViolation(description)
        return description


run_reproduction(run_scenario)
