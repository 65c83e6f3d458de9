# test: fail --revoke
# known issue: Security
# trigger: A token is revoked after a node was added, while nodes are cut off
# effect: It works for 22 s or more after the revocation has succeeded.
# avoid: Use `vatwork token revoke`, and stop the nodes that it lists.
# test: fail
# known issue: Lost data and wrong answers
# trigger: A node is added during a partition, and `cluster recover` then declares the cut-off nodes lost
# effect: They keep acknowledging calls, which are lost, without a warning.
# avoid: Stop the lost nodes before the recovery.
"""After `cluster recover` returns, two lost nodes of seven acknowledge writes, which are then lost.

A partition cuts four of seven nodes off from the control group. The operator adds one node, and declares the two
that have a shard's majority lost. They are no lease quorum, and the plan says so. `--control` adds no node.

`--revoke` revokes a token instead. The command reports that the four nodes accept it only for status and
metrics, but their shard keeps running its calls.
"""

import asyncio
import itertools
import sys
import time

from support import COUNTER_MODULE, IS_CONTROL, open_cluster, write_endpoints

from audit.faults import list_directions
from audit.http_client import HttpClient
from audit.verdict import PromiseViolation, log_event, run_reproduction

NODES = {*range(1, 8)}


def choose_partition(replicas):
    """Returns the cut-off side and its two nodes of shard 2. Every other group has its majority on the other side."""
    for side in map(set, itertools.combinations(sorted(NODES), 4)):
        if len(side & replicas[2]) == 2 and len(side & replicas[1]) <= 1 and len(side & replicas[0]) <= 2:
            return sorted(side), sorted(side & replicas[2])
    raise RuntimeError(f"no partition suits {replicas=}")


async def verify_revocation(cluster, token, call_lost_node):
    result = await cluster.run_command("token", "revoke", token["id"])
    await asyncio.sleep(10)
    answer = await call_lost_node(100)
    description = f"the command printed {result.stderr.splitlines()[-1]!r}; 10 s later a deposit got {answer}"
    if answer[0] == 200 and "for their status and metrics" in result.stderr:
        raise PromiseViolation(description)
    return description


async def run_scenario():
    async with open_cluster(7, shard_count=2, has_proxy=True) as (cluster, http):
        await cluster.query_json("cluster", "placement", "off")
        await cluster.query_json("deploy", "account", COUNTER_MODULE, "--shard", 2)
        token = await cluster.query_json("token", "create", "desk", "--root", "account")
        desk = HttpClient(cluster, token["token"])
        await asyncio.sleep(3)
        await cluster.wait_until_healthy(30)
        replicas = {entry["shard"]: {*entry["replicas"]} for entry in await cluster.list_shards()}
        side, lost_nodes = choose_partition(replicas)
        log_event(f"{replicas=} {side=} {lost_nodes=}")
        path = "components/account/call/increment"

        async def call_lost_node(amount):
            return await desk.send_once(path, {"amount": amount}, None, 3, lost_nodes[0])

        async def keep_name_cached():
            while True:
                await call_lost_node(0)
                await asyncio.sleep(1)

        await call_lost_node(0)
        await asyncio.sleep(1)
        cluster.nodes = sorted(NODES - {*side})
        cluster.block_directions(list_directions(side, [*cluster.nodes, 8]))
        write_endpoints(cluster)
        caller = asyncio.create_task(keep_name_cached())
        await asyncio.sleep(3)
        if not IS_CONTROL:
            log_event(f"added node={await cluster.add_node()}")
            write_endpoints(cluster)
            await asyncio.sleep(5)
        if "--revoke" in sys.argv:
            try:
                return await verify_revocation(cluster, token, call_lost_node)
            finally:
                caller.cancel()
                await desk.close()
        flags = [f"--lost-nodes={node}" for node in lost_nodes]
        result = await cluster.run_command("cluster", "recover", *flags, "--accept-data-loss", "--json")
        log_event(f"recover: {result}")
        caller.cancel()
        if result.exit_code:
            await desk.close()
            if "needs its confirmation" not in result.stderr:
                raise RuntimeError(result.stderr)
            return "the recovery was refused, because the silent nodes complete a lease quorum"
        end_s, answers = time.monotonic() + 30, []
        while time.monotonic() < end_s:
            answers.append(await call_lost_node(100))
            await asyncio.sleep(1)
        await desk.close()
        acknowledged_count = sum(status == 200 for status, _ in answers)
        cluster.block_directions([])
        await asyncio.sleep(3)
        total = await http.call_method("account", "increment", amount=0)
        description = (
            f"the lost nodes acknowledged {acknowledged_count} of {len(answers)} deposits in the 30 s after the recovery, "
            f"the last with {answers[-1]}; the account has {total=}; "
            f"has_lost_lease_quorum={result.parse_json()['has_lost_lease_quorum']}"
        )
        if total < 100 * acknowledged_count:
            raise PromiseViolation(description)
        return description


run_reproduction(run_scenario)
