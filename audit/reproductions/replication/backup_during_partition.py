# test: pass
"""A backup succeeds if every shard and the control group are available, and the command reaches them.

Six nodes form two replica sets. Every link between the sets is cut, so both keep their shards, and the control group
marks the other set as down. The command line then calls and backs up. The control cuts no link.
"""

import asyncio

from harness import COUNTER_MODULE, IS_CONTROL, PromiseViolation, log_event, open_cluster, run_reproduction

from audit.cluster import SMALL_CONTROL_GROUP

CALL_COUNT, TIMEOUT_S = 12, 20


async def run_scenario() -> str:
    async with open_cluster(6, node_flags=SMALL_CONTROL_GROUP, shard_count=2, has_proxy=True) as (cluster, http):
        control, *shards = await cluster.list_shards()
        entry = next(entry for entry in shards if not set(entry["replicas"]) & set(control["replicas"]))
        deployment = await cluster.query_json("deploy", "counter", COUNTER_MODULE, "--shard", entry["shard"])
        path = "components/counter/call/increment"
        await http.send_once(path, {"amount": 1}, None, TIMEOUT_S, entry["leader"])
        if not IS_CONTROL:
            links = [(node, peer) for node in control["replicas"] for peer in entry["replicas"]]
            cluster.block_directions([link[::step] for link in links for step in (1, -1)])
        await asyncio.sleep(8)
        status, response = await http.send_once(path, {"amount": 1}, None, TIMEOUT_S, entry["leader"])
        log_event(f"HTTP call at node={entry['leader']}: status={status} {response}")
        if status != 200:
            raise RuntimeError(f"shard={entry['shard']} does not serve")
        command = ("call", deployment["component"], "get", "--timeout", TIMEOUT_S)
        results = await asyncio.gather(*(cluster.run_command(*command) for _ in range(CALL_COUNT)))
        backups = [("backup", cluster.directory / f"{index}.backup", "--timeout", TIMEOUT_S) for index in range(4)]
        backup_results = await asyncio.gather(*(cluster.run_command(*backup) for backup in backups))
        log_event(str({result.stderr[-120:] for result in results + backup_results}))
        failure_counts = [sum(result.exit_code != 0 for result in items) for items in (results, backup_results)]
        description = f"{failure_counts[0]} of {CALL_COUNT} calls and {failure_counts[1]} of 4 backups failed"
        if any(failure_counts):
            raise PromiseViolation(f"{description}, although shard={entry['shard']} serves HTTP calls")
        return description


run_reproduction(run_scenario)
