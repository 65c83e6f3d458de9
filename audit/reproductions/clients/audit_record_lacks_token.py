# test: pass
"""The audit record of an administrative message must name its token, also if its session has closed.

The message is sent to a promise, which resolves to an `Admin` after the close. The control leaves the session open.
"""

import asyncio
import json

from harness import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client

# The operator's call of the method `suspend` has a record too, whose action starts with "call".
SUSPENSION = '"action":"suspend '


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        for name in ("hub", "ledger"):
            await cluster.deploy_probe(name, 1)
        with Client(cluster.config_path) as client:
            session = client.open_session()
            (promise,) = session.import_name("hub").call("create_promise", id=1).values()
            promise.start_call("suspend").wait_for_ack()
            if not IS_CONTROL:
                session.close()
            await asyncio.sleep(1)
            arguments = json.dumps({"id": 1, "target": {"$ref": "admin:ledger"}})
            await cluster.query_json("call", "hub", "resolve_promise", arguments)
            async with asyncio.timeout(20):
                while SUSPENSION not in (audit_log := (await cluster.run_command("audit", "--json")).stdout):
                    await asyncio.sleep(0.2)
        (record,) = (json.loads(line) for line in audit_log.splitlines() if SUSPENSION in line)
        return [f"record={record}"] if record["token_label"] == "unknown" else []


run_scenario(scenario)
