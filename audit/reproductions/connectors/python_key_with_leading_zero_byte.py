# test: pass
# test: pass --session-key
"""A keyed session keeps each outcome "even after `close()`", so a later process's repeat must not run again.

The idempotency key starts with U+0000, as one in 256 that are decoded from random bytes does. With `--session-key`, the
session's key does instead. Refusing such a key passes. The control has U+0000 at the end of the key.
"""

import sys

from support import IS_CONTROL, run_scenario, start_cluster

BINARY_KEY = "invoice-17\0" if IS_CONTROL else "\0invoice-17"
SESSION_KEY, CALL_KEY = (BINARY_KEY, "invoice-17") if "--session-key" in sys.argv else ("payments", BINARY_KEY)
PROGRAM = f"""
try:
    session = client.open_session(key={SESSION_KEY!r}, idle_timeout_s=86_400)
    print(session.import_name("ledger").call_with_key({CALL_KEY!r}, "record", tag="payment"))
    session.close()
except vatwork.errors.EncodeError as error:
    print(error)
"""


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        outputs = [await cluster.run_python_program(PROGRAM, uses_release_0_2=False) for _ in range(2)]
        log = await cluster.read_log("ledger")
        return [f"the payment ran twice: {log=} {outputs=}"] if len(log) > 1 else []


run_scenario(scenario)
