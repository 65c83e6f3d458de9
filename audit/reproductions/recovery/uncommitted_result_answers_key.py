# test: fail
# known issue: Lost data and wrong answers
# trigger: A shard is replaced from a deposed leader's uncommitted log, after its component has moved
# effect: A call that never ran gets 200 and a stream event.
# avoid: Reconcile the calls of that period with the component.
"""After `replace-shards`, a call that an intact component never ran gets 200 and has an event.

The leader of shard 2 is cut off, and runs a deposit that cannot commit. Under its successor the account moves to
shard 1. The other two nodes are then lost, and shard 2 is replaced from the former leader's log. The client repeats
its unanswered deposit. `--control` cuts off a follower instead.
"""

import asyncio

from support import BINARY, IS_CONTROL, open_cluster, write_endpoints

from audit.builds import compile_module
from audit.faults import list_directions
from audit.verdict import PromiseViolation, log_event, run_reproduction

PATH = "components/account/call/increment"
SOURCE = """
use vatwork_sdk::prelude::*;

const DEPOSITS: Stream<u64> = Stream::new("deposits");

#[data]
#[derive(Default)]
pub struct Account {
    total: u64,
}

#[object]
impl Account {
    pub fn increment(&mut self, amount: u64) -> u64 {
        if amount > 0 {
            DEPOSITS.append(&amount);
        }
        self.total += amount;
        self.total
    }
}

component!(Account);
"""


async def run_scenario():
    module = compile_module(BINARY, SOURCE)
    async with open_cluster(6, shard_count=2, has_proxy=True) as (cluster, http):
        await cluster.query_json("deploy", "account", module, "--shard", 2)
        await asyncio.sleep(3)
        entry = await cluster.get_shard_status(2)
        survivor = min({*entry["replicas"]} - {entry["leader"]}) if IS_CONTROL else entry["leader"]
        nodes = [node for node in entry["replicas"] if node != survivor]
        assert (await http.send_once(PATH, {"amount": 0}, "first-contact", 5, survivor))[0] == 200
        cluster.block_directions(list_directions([survivor], cluster.nodes))
        await asyncio.sleep(0.1)
        status, _ = await http.send_once(PATH, {"amount": 100}, "deposit-17", 2, survivor)
        assert status == 0, "the deposit was answered in the partition"
        await cluster.query_json("move", "account", "--shard", 1, "--max-pause", "5s")
        await asyncio.gather(*map(cluster.stop_node, nodes))
        cluster.block_directions([])
        cluster.nodes = [node for node in cluster.nodes if node not in nodes]
        write_endpoints(cluster)
        await asyncio.sleep(2)
        log_event(f"recovered: {await cluster.recover_cluster(nodes)}")
        await asyncio.sleep(2)
        report = await cluster.query_json("cluster", "replace-shards", 2, "--accept-data-loss")
        assert not report["losses"]["2"]["components"], report
        answer = await http.send_until_answered(PATH, {"amount": 100}, "deposit-17", 10)
        await asyncio.sleep(3)
        total = await http.call_method("account", "increment", amount=0)
        _, page = await http.send_until_answered("streams/deposits/read", {}, None, 10)
        deposits = [event["body"] for event in page.get("events", [])]
        description = (
            f"the repeated deposit of 100 got {answer}, the stream has {deposits=}, and the intact account has {total=}"
        )
        if (answer[0] == 200 and total != 100) or sum(deposits) > total:
            raise PromiseViolation(description)
        return description


run_reproduction(run_scenario)
