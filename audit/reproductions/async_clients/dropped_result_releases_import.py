# test: pass
"""Automatic cleanup of a session with a key must keep another process's import.

The owner receives the imported object in the result of a numbered call, and drops it. The control keeps it.
"""

import asyncio

from support import IS_CONTROL, run_scenario, start_application, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        for name in ("registry", "bank"):
            await cluster.deploy_probe(name, 1)
        async with start_application(cluster) as owner, start_application(cluster) as worker:
            await owner.get_result("open", key="desk")
            await worker.get_result("join", key="desk")
            bank = await worker.get_result("import", name="bank")
            # The registry answers the owner's call with the bank's root.
            session = await cluster.open_http_session(component="registry")
            registry, root = [await cluster.import_root(session, name) for name in ("registry", "bank")]
            target = await owner.get_result("import", name="registry")
            promise = await owner.get_result("call_for_promise", target=target, id=1)
            arguments = {"id": 1, "target": {"$ref": root}}
            await cluster.get_result(f"{session}/references/{registry}/call/resolve_promise", arguments)
            assert await owner.get_result("watch_for_reference", target=promise) == bank
            if not IS_CONTROL:
                assert await owner.get_result("drop_reference", target=bank)
            await asyncio.sleep(5)
            outcome = await worker.get_outcome(
                "call_with_key", target=bank, key="invoice-17", method="record", arguments={"tag": "invoice-17"}
            )
            return [f"the worker's import was released: {outcome}"] if "error" in outcome else []


run_scenario(scenario)
