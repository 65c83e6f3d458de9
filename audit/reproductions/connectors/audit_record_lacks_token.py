# test: pass
# test: pass --revoke
# test: pass --rotate
"""The audit record of a termination must name the token that requested it.

A client sends `terminate` to a promise that later resolves to an `Admin`, and closes its session. With `--rotate` it
keeps the session, and its next token makes one import. With `--revoke` its token is revoked. The control does none of these.
A second message becomes a dead letter, and the record of its redelivery must name the operator.
"""

import asyncio
import sys

from support import IS_CONTROL, create_token, list_audit_records, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("hub", 1)
        escrow = await cluster.deploy_probe("escrow", 1)
        token = await create_token(cluster, "application", "--root", "hub")

        async def get_result(path, body=None, **options):
            return await cluster.get_result(path, body, token=token["token"], **options)

        session = "sessions/" + (await get_result("sessions"))["session"]
        hub = (await get_result(f"{session}/import/hub"))["$ref"]
        promise = (await get_result(f"{session}/references/{hub}/call/create_promise", {"id": 1}))["promise"]["$ref"]
        await get_result(f"{session}/references/{promise}/send/terminate", {"reason": "requested"})
        await get_result(f"{session}/references/{promise}/send/suspend")
        if IS_CONTROL:
            pass
        elif "--rotate" in sys.argv:
            successor = await create_token(cluster, "application", "--root", "hub", "--replaces", token["id"])
            await cluster.get_result(f"{session}/import/hub", token=successor["token"])
        elif "--revoke" in sys.argv:
            await cluster.query_json("token", "revoke", token["id"])
        else:
            await get_result(session, method="DELETE")
        await cluster.query_json("call", "hub", "resolve_promise", '{"id": 1, "target": {"$ref": "admin:escrow"}}')
        await asyncio.sleep(2)
        status, _ = await cluster.send_request("components/escrow/call/echo", {"value": 1})
        assert status == 410, f"the component was not terminated: status={status}"
        operator = await create_token(cluster, "mei", "--operator")
        await cluster.query_json("dead-letters", "escrow", "--redeliver", 1, "--config", operator["config"])
        expected, records = [token["id"], token["id"], operator["id"]], []
        actions = (f"terminate component={escrow}", f"suspend component={escrow}")
        async with asyncio.timeout(20):
            while len(records) < len(expected):
                records = [row for row in await list_audit_records(cluster) if row["action"].startswith(actions)]
        is_attributed = [record["token"] for record in records] == expected
        return [] if is_attributed else [f"expected tokens={expected}, but records={records}"]


run_scenario(scenario)
