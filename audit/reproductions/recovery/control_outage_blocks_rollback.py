# test: fail
# known issue: Hangs and crashes
# trigger: A shard, or the control group, is unavailable
# effect: `list --problems` prints nothing. Without the control group, `upgrade`, `rollback` and `suspend` wait.
# avoid: List the other shards with `--shard`.
"""Without the control group, `rollback`, `upgrade` and `suspend` of a component ID wait, although its shard
serves and stores both modules. `--control` stops only two of the five control voters.
"""

import asyncio
import itertools

from support import COUNTER_MODULE, IS_CONTROL, open_cluster, write_endpoints

from audit.verdict import PromiseViolation, log_event, run_reproduction


async def run_scenario():
    async with open_cluster(8, shard_count=2) as (cluster, _):
        report = await cluster.query_json("deploy", "account", COUNTER_MODULE, "--shard", 1)
        component, module = report["component"], COUNTER_MODULE
        await cluster.query_json("upgrade", "account", module, "--restart")
        await asyncio.sleep(3)
        await cluster.wait_until_healthy(30)
        replicas = {entry["shard"]: {*entry["replicas"]} for entry in await cluster.list_shards()}
        candidates = map(set, itertools.combinations(sorted(replicas[0]), 2 if IS_CONTROL else 3))
        nodes = next(nodes for nodes in candidates if len(nodes & replicas[1]) < 2 and len(nodes & replicas[2]) < 2)
        await asyncio.gather(*map(cluster.stop_node, nodes))
        cluster.nodes = [node for node in cluster.nodes if node not in nodes]
        write_endpoints(cluster)
        await cluster.query_json("call", component, "increment", '{"amount": 1}')
        commands = [
            ("upgrade", component, module, "--restart"),
            ("rollback", component, "--to", 1),
            ("suspend", component),
        ]
        failed_commands = []
        for command in commands:
            result = await cluster.run_command(*command, "--timeout", 10)
            log_event(f"{command[0]}: {result}")
            if result.exit_code and "no answer" not in result.stderr:
                raise RuntimeError(result.stderr)
            failed_commands += [command[0]] * bool(result.exit_code)
        if failed_commands:
            raise PromiseViolation(f"calls work, but {failed_commands} got no answer in 10 s")
        return "every command was answered"


run_reproduction(run_scenario)
