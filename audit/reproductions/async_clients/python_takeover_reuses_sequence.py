# test: pass
# test: pass requires=release-0.2 --release-0.2
"""A Rust application's stored sequence number must not yield the result of a Python process that opened its session.

The application stores the number of a payment, and crashes while the node is down. A Python script then opens
the session by its key and makes one call. The control's script is a Rust process.
With `--release-0.2` the script uses the Python client of that release, whose takeover must be refused.
"""

import sys

from support import IS_CONTROL, run_scenario, start_application, start_cluster

USES_RELEASE_0_2 = "--release-0.2" in sys.argv
SCRIPT = """
try:
    with client.open_session(key="desk") as session:
        session.import_name("ledger").call("record", tag="pay-bob")
except vatwork.errors.RefusedError as error:
    print(error)
"""


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        async with start_application(cluster) as application:
            session = await application.get_result("open", key="desk", is_manual=True)
            ledger = await application.get_result("import", name="ledger")
            await cluster.stop_node(1)
            [sequence] = await application.get_result("start_records", target=ledger, tags=["pay-alice"])
        cluster.start_node(1)
        assert await cluster.wait_until_healthy(60)
        if IS_CONTROL:
            async with start_application(cluster) as application:
                await application.get_result("open", key="desk", is_manual=True)
                ledger = await application.get_result("import", name="ledger")
                await application.get_result("call", target=ledger, method="record", arguments={"tag": "pay-bob"})
        else:
            output = await cluster.run_python_program(SCRIPT, uses_release_0_2=USES_RELEASE_0_2)
            if ("upgrade the client library" in output) != USES_RELEASE_0_2:
                return [f"the script printed {output=}"]
        async with start_application(cluster) as application:
            await application.get_result("resume", id=session["id"])
            [outcome] = await application.get_result("fetch", sequences=[sequence])
        log = await cluster.read_log("ledger")
        if "result" in outcome and "pay-alice" not in log:
            return [f"the number of pay-alice returned outcome={outcome}, and log={log}"]
        return []


run_scenario(scenario)
