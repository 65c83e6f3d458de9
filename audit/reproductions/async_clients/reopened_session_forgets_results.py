# test: pass
"""`NoStoredResult` from a manual session must mean that the call was not saved.

A payment runs in a keyed manual session, and the application crashes. Its token is rotated, and the
next process opens the session by its key and fetches the stored sequence number. With `--expiry` the
session expires instead. With `--keyed` it also has an idempotency key. The control does not end the session.
"""

import asyncio
import sys

from support import IS_CONTROL, run_scenario, start_application, start_cluster

USES_EXPIRY = "--expiry" in sys.argv


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        token = await cluster.query_json("token", "create", "payments", "--root", "ledger")
        options = {"key": "payments", "is_manual": True, "idle_timeout_s": 5 if USES_EXPIRY else 600}
        async with start_application(cluster, token["token"]) as application:
            first = await application.get_result("open", **options)
            ledger = await application.get_result("import", name="ledger")
            await application.get_result("call", target=ledger, method="record", arguments={"tag": "pay-alice"})
            if "--keyed" in sys.argv:
                await application.get_result(
                    "call_with_key", key="k", target=ledger, method="echo", arguments={"value": 1}
                )
        if USES_EXPIRY:
            await asyncio.sleep(0 if IS_CONTROL else 8)
        else:
            old_token = token
            token = await cluster.query_json(
                "token", "create", "payments", "--root", "ledger", "--replaces", token["id"]
            )
            if not IS_CONTROL:
                await cluster.query_json("token", "revoke", old_token["id"])
            await asyncio.sleep(3)
        async with start_application(cluster, token["token"]) as application:
            second = await application.get_outcome("open", **options)
            if "error" in second:
                return []
            [outcome] = await application.get_result("fetch", sequences=[first["next_sequence"]])
        log = await cluster.read_log("ledger")
        print(f"first={first} second={second} outcome={outcome}")
        return (
            [f"NoStoredResult for a call that ran: log={log}"] if "NoStoredResult" in outcome.get("error", "") else []
        )


run_scenario(scenario)
