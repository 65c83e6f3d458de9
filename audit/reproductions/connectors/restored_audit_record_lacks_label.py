# test: pass
"""After a restore, every audit record must have its token's label, also one that was still in its shard at the backup.

Two operators call an `Admin` in turn, faster than the shard copies the records. The control backs up after the copy.
"""

import asyncio
from collections import Counter

from support import IS_CONTROL, create_token, list_audit_records, run_scenario, start_cluster

WORKER_COUNT, CALLS_PER_WORKER = 60, 100


async def count_labels(cluster) -> Counter[str]:
    """Waits until the audit log has the record of each call."""
    while True:
        records = [record for record in await list_audit_records(cluster) if record["action"].startswith("resume ")]
        if len(records) >= WORKER_COUNT * CALLS_PER_WORKER:
            return Counter(record["token_label"] for record in records)
        await asyncio.sleep(1)


async def scenario():
    async with start_cluster(3, shard_count=1) as source, start_cluster(1, shard_count=1) as target:
        await source.deploy_probe("bank", 1)
        requests = []
        for label in ("alice", "bob"):
            token = await create_token(source, label, "--operator")
            arguments = ("bank", "echo", '{"value": {"$ref": "admin:bank"}}', "--session", "admin")
            admin = (await source.query_json("call", *arguments, "--config", token["config"]))["$ref"]
            [session] = await source.query_json("session", "list", "--token", token["id"])
            requests.append((f"sessions/{session['session']}/references/{admin}/call/resume", token["token"]))

        async def call_admin(path: str, token: str) -> None:
            for _ in range(CALLS_PER_WORKER):
                await source.get_result(path, token=token)

        await asyncio.gather(*(call_admin(*requests[index % 2]) for index in range(WORKER_COUNT)))
        if IS_CONTROL:
            await count_labels(source)
        archive = source.directory / "cluster.backup"
        await source.query_json("backup", archive)
        await target.query_json("restore", archive)
        expected, actual = await count_labels(source), await count_labels(target)
        return (
            [f"the restored records have labels={dict(actual)}, expected {dict(expected)}"]
            if actual != expected
            else []
        )


run_scenario(scenario)
