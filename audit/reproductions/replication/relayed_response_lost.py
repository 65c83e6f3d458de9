# test: pass
"""A follower relays for a node that cannot reach the leader.

Nine nodes form three replica sets. One link is cut, in both directions, between the leader of a shard and a node
of another set. Calls through that node must be answered. The control cuts the link to a follower instead,
and calls through that follower.
"""

import asyncio
import time

from harness import IS_CONTROL, PromiseViolation, deploy_counter, log_event, open_cluster, run_reproduction

from audit.cluster import SMALL_CONTROL_GROUP

NODE_COUNT = 9
PARTITION_DURATION_S = 40


def list_gossip_neighbours(node: int) -> set[int]:
    """Returns the nodes that `node` probes every 2 s, which would reveal the cut link."""
    index = node - 1
    return {neighbour % NODE_COUNT + 1 for neighbour in (index + 1, 2 * index, 2 * index + 1)}


async def run_scenario() -> str:
    async with open_cluster(NODE_COUNT, node_flags=SMALL_CONTROL_GROUP, has_proxy=True) as (cluster, http):
        await asyncio.sleep(5)
        control, *shards = await cluster.list_shards()
        entry = next(entry for entry in shards if entry["leader"] not in control["replicas"])
        shard, leader, voters = entry["shard"], entry["leader"], set(entry["replicas"])
        remote_nodes = set(cluster.nodes) - voters - set(control["replicas"]) - list_gossip_neighbours(leader)
        gateway = min(voters - {leader}) if IS_CONTROL else min(remote_nodes)
        await deploy_counter(cluster, "counter", shard)
        path = "components/counter/call/increment"
        status, response = await http.send_once(path, {"amount": 1}, "initial", 30, gateway)
        if status != 200:
            raise RuntimeError(f"the call before the partition failed: {response}")

        log_event(f"shard={shard} has leader={leader} and voters={voters}; cutting {gateway} <-> {leader}")
        cluster.block_directions([(gateway, leader), (leader, gateway)])
        await asyncio.sleep(3)
        deadline, call_count, answer_count = time.monotonic() + PARTITION_DURATION_S, 0, 0
        while time.monotonic() < deadline and answer_count < 4:
            call_count += 1
            status, response = await http.send_once(path, {"amount": 1}, f"call-{call_count}", 10, gateway)
            answer_count += status == 200
            _, total = await http.send_once("components/counter/call/get", {}, None, 10, leader)
            log_event(f"through node={gateway}: status={status} {response}; total at the leader: {total}")
        final_entry = await cluster.get_shard_status(shard)
        log_event(f"every shard is healthy and every node is ready: {await cluster.wait_until_healthy(2)}")
        if answer_count == 0:
            raise PromiseViolation(
                f"0 of {call_count} calls through node={gateway} were answered in {PARTITION_DURATION_S} s with one "
                f"link cut, although {total.get('result', 1) - 1} were committed"
            )
        if final_entry["leader"] != leader:
            raise RuntimeError(f"the leadership moved from node={leader} to node={final_entry['leader']}")
        return f"{answer_count} of {call_count} calls through node={gateway} were answered"


run_reproduction(run_scenario)
