# test: pass --rotate-twice
# test: pass
"""The ID of an ended HTTP session must answer a fetch of an unexpired key.

With `--rotate-twice` the session has a key, and the fetch uses its second ID after the third was issued. Otherwise it
has none, and `DELETE` ends it: then a repeat in a new session must also get a `conflict` with an unknown outcome.
The control closes it with `session close`, or rotates once.
"""

import asyncio
import sys

from support import IS_CONTROL, build_fixture, create_token, deploy_fixture, run_scenario, start_cluster

SESSION_KEY = "desk" if "--rotate-twice" in sys.argv else None


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await deploy_fixture(cluster, "bank")
        tokens = [await create_token(cluster, "application", "--root", "bank")]

        async def get_result(path, body=None, **options):
            return await cluster.get_result(path, body, token=tokens[-1]["token"], **options)

        async def open_session() -> str:
            return (await get_result("sessions", {}, key=SESSION_KEY))["session"]

        async def make_payment(session: str, key: str) -> None:
            bank = (await get_result(f"sessions/{session}/import/bank"))["$ref"]
            await get_result(f"sessions/{session}/references/{bank}/call/record", {"tag": key}, key=key)

        async def rotate_token() -> str:
            tokens.append(await create_token(cluster, "application", "--root", "bank", "--replaces", tokens[-1]["id"]))
            await cluster.query_json("token", "revoke", tokens[-2]["id"])
            await asyncio.sleep(1)
            return await open_session()

        session = await open_session()
        await make_payment(session, "invoice-16")
        if SESSION_KEY and not IS_CONTROL:
            session = await rotate_token()
        await make_payment(session, "invoice-17")
        if SESSION_KEY:
            await rotate_token()
        elif IS_CONTROL:
            await cluster.query_json("session", "close", session)
        else:
            await get_result(f"sessions/{session}", method="DELETE")
        path = f"sessions/{session}/results/invoice-17"
        status, body = await cluster.send_request(path, method="GET", token=tokens[-1]["token"])
        if not SESSION_KEY and not IS_CONTROL:
            session = await open_session()
            bank = (await get_result(f"sessions/{session}/import/bank"))["$ref"]
            path = f"sessions/{session}/references/{bank}/call/record"
            _, repeat = await cluster.send_request(path, {"tag": "again"}, key="invoice-17", token=tokens[-1]["token"])
            error, log = repeat.get("error", {}), await cluster.read_log("bank")
            if error.get("kind") != "conflict" or not error.get("outcome_unknown") or len(log) != 2:
                return [f"{repeat=} {log=}"]
        return [f"the fetch of a key that ran returned status={status}: {body}"] if status != 200 else []


build_fixture()
run_scenario(scenario)
