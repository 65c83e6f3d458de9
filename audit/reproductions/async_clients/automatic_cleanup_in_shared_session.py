# test: pass
"""Rust processes that make only imports and keyed calls must be able to share a session that has the default options.

(a) The first process drops a `Reference`. (b) The second drops its `Reference` to a root that a joined
process uses. (c) The second drops its handles, and a third repeats a key. The control uses `Cleanup::Manual`.
"""

import asyncio

from support import IS_CONTROL, run_scenario, start_application, start_cluster

CLEANUP_WAIT_S = 5


async def record_with_key(application, target: str, tag: str) -> dict:
    return await application.get_outcome(
        "call_with_key", key=tag, target=target, method="record", arguments={"tag": tag}
    )


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        await cluster.deploy_probe("rates", 1)
        violations = []
        async with (
            start_application(cluster) as first,
            start_application(cluster) as second,
            start_application(cluster) as joined,
        ):
            if "error" in await first.get_outcome("open", key="payments", is_manual=IS_CONTROL):
                return []
            await second.get_result("open", key="payments", is_manual=IS_CONTROL)
            await joined.get_result("join", key="payments", is_manual=True)
            for application in (first, second, joined):
                ledger = await application.get_result("import", name="ledger")
            if "error" in (outcome := await record_with_key(first, ledger, "invoice-1")):
                raise RuntimeError(f"the first keyed call failed: {outcome}")

            await first.get_result("drop_reference", target=await first.get_result("import", name="rates"))
            await asyncio.sleep(CLEANUP_WAIT_S)
            if "error" in (outcome := await record_with_key(first, ledger, "invoice-2")):
                violations.append(f"(a) a process with only keyed calls got {outcome}")

            await second.get_result("drop_reference", target=ledger)
            await asyncio.sleep(CLEANUP_WAIT_S)
            if "error" in (outcome := await record_with_key(joined, ledger, "invoice-3")):
                ledger = await joined.get_result("import", name="ledger")
                retry = await record_with_key(joined, ledger, "invoice-3")
                violations.append(f"(b) the joined process got {outcome}, and after a new import {retry}")

            await second.get_result("drop_session")
            await asyncio.sleep(2)
            await joined.get_result("join", key="payments", is_manual=True)
            await record_with_key(joined, await joined.get_result("import", name="ledger"), "invoice-1")
        if (log := await cluster.read_log("ledger")).count("invoice-1") > 1:
            violations.append(f"(c) a keyed call ran twice: log={log}")
        return violations


run_scenario(scenario)
