# test: fail
# test: fail --move
# known issue: Lost data and wrong answers
# trigger: A recovered shard's lost commits reached an intact shard through another recovered one
# effect: One component runs in two shards, or a payment is made twice. The status is healthy.
# avoid: Replace every shard that was recovered together.
"""A recovered shard serves without a commit whose effect has reached an intact shard through a replaced one.

A payer in shard 1 pays a payee in shard 2 through a relay in shard 3. Shards 1 and 3 share their nodes, of which two
are then lost. The payer gets its money back and the payee keeps it. `--control` pays without the relay.

With `--move` the payer has a saved order in its queue, moves to shard 3 and pays from there. Its stale copy in
shard 1 then runs the order again, and the payee is paid twice. `--control` omits the move.
"""

import asyncio
import json
import sys

from support import BINARY, IS_CONTROL, open_cluster, write_endpoints

from audit.builds import compile_module
from audit.faults import list_directions
from audit.verdict import PromiseViolation, log_event, run_reproduction

HAS_MOVE = "--move" in sys.argv
SOURCE = """
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Account {
    balance: u64,
    next: Option<AccountRef>,
}

#[object]
impl Account {
    pub fn configure(&mut self, balance: u64, next: AccountRef) {
        (self.balance, self.next) = (balance, Some(next));
    }

    pub fn pay(&mut self, amount: u64) {
        self.balance -= amount;
        self.credit(amount);
    }

    pub fn credit(&mut self, amount: u64) {
        match self.next {
            Some(next) => next.credit(amount).send(),
            None => self.balance += amount,
        }
    }

    pub fn get_balance(&self) -> u64 {
        self.balance
    }
}

component!(Account);
"""


async def run_scenario():
    module = compile_module(BINARY, SOURCE)
    async with open_cluster(6, shard_count=3, has_proxy=True) as (cluster, http):
        for name, shard in (("payer", 1), ("payee", 2), ("relay", 3)):
            await cluster.query_json("deploy", name, module, "--shard", shard)
        for name, balance, next_name in (
            ("payer", 100, "payee" if IS_CONTROL or HAS_MOVE else "relay"),
            ("relay", 0, "payee"),
        ):
            arguments = {"balance": balance, "next": {"$ref": f"root:{next_name}"}}
            await cluster.query_json("call", name, "configure", json.dumps(arguments))
        if HAS_MOVE:
            await cluster.query_json("suspend", "payer")
            await http.send_expecting_success("components/payer/send/pay", {"amount": 100}, "order-17")
        await asyncio.sleep(15)
        entries = [await cluster.get_shard_status(shard) for shard in (1, 3)]
        assert entries[0]["replicas"] == entries[1]["replicas"], entries
        survivor = min({*entries[0]["replicas"]} - {entry["leader"] for entry in entries})
        nodes = [node for node in entries[0]["replicas"] if node != survivor]
        cluster.block_directions(list_directions([survivor], nodes))
        await asyncio.sleep(0.2)
        if HAS_MOVE:
            await cluster.query_json("move", "payer", "--shard", 1 if IS_CONTROL else 3, "--max-pause", "5s")
            await cluster.query_json("resume", "payer")
        else:
            assert (await http.send_once("components/payer/call/pay", {"amount": 100}, None, 10, nodes[0]))[0] == 200
        await asyncio.sleep(1)
        await asyncio.gather(*map(cluster.stop_node, nodes))
        cluster.block_directions([])
        cluster.nodes = [node for node in cluster.nodes if node not in nodes]
        write_endpoints(cluster)
        await asyncio.sleep(1)
        log_event(f"recovered: {await cluster.recover_cluster(nodes)}")
        await asyncio.sleep(3)
        shards = [entry["shard"] for entry in await cluster.list_shards() if entry["health"] == "unavailable"]
        await cluster.query_json("cluster", "replace-shards", *shards, "--accept-data-loss")
        if 1 in shards:
            return f"the payer's shard stayed unavailable: replaced_shards={shards}"
        if HAS_MOVE:
            await cluster.query_json("resume", "payer")
            await asyncio.sleep(3)
        balances = {name: await http.call_method(name, "get_balance") for name in ("payer", "payee")}
        if sum(balances.values()) != 100:
            raise PromiseViolation(f"{balances=} of a total of 100; replaced_shards={shards}")
        return f"{balances=}"


run_reproduction(run_scenario)
