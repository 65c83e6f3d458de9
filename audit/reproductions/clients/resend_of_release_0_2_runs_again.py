# test: pass requires=release-0.2
"""The Python client of release 0.2 sends no `key_deadline`, so its delayed resend could run again.

Its keyed calls must be refused, and the current client must then make the same call once. The control uses only that.
"""

from harness import IS_CONTROL, run_scenario, start_cluster

PROGRAM = """
try:
    client.open_session(key="desk", takes_over=False).import_name("ledger").call_with_key("a", "record", tag="payment")
except vatwork.errors.ConflictError as error:
    print(error)
"""


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        if not IS_CONTROL:
            output = await cluster.run_python_program(PROGRAM, uses_release_0_2=True)
            if "upgrade the client library" not in output or await cluster.read_log("ledger"):
                return [f"the old client was not refused: {output=}"]
        assert not await cluster.run_python_program(PROGRAM, uses_release_0_2=False)
        log = await cluster.read_log("ledger")
        return [] if log == ["payment"] else [f"one keyed call left {log=}"]


run_scenario(scenario)
