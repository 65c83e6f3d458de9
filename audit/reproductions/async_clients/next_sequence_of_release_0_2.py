# test: pass --serialize
"""A program written for release 0.2 must not take an unsaved payment for a saved one after a rebuild.

Release 0.2 documented that after `resume_session` exactly the commands below `get_next_sequence()` were admitted.
The application crashes while the node is down, and repeats the payments that are not below that number.
A compile error counts as held. The control asks `fetch_result` instead.
With `--serialize` the program only serializes the number, and another one compares it.
"""

import sys
from pathlib import Path

import support
from support import IS_CONTROL, run_scenario, start_application, start_cluster

from audit.builds import CommandError, compile_program


def build_old_driver() -> Path | None:
    """Returns None if `get_next_sequence` does not compile."""
    name = "serializing_session_driver" if "--serialize" in sys.argv else "old_session_driver"
    # The scenario compares the number on the program's behalf, which in Rust requires an integer.
    expression = (
        "session.get_next_sequence()" if "--serialize" in sys.argv else "0_u64.max(session.get_next_sequence())"
    )
    source = Path(__file__).with_name("session_driver.rs").read_text().replace("session.get_sequence_end()", expression)
    try:
        return compile_program(name, source)
    except CommandError as error:
        assert "get_next_sequence" in str(error), error
        return None


async def scenario():
    if not DRIVER_PATH:
        return []
    support.build_driver = lambda: DRIVER_PATH
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        async with start_application(cluster) as application:
            session = await application.get_result("open", is_manual=True)
            ledger = await application.get_result("import", name="ledger")
            await cluster.stop_node(1)
            [sequence] = await application.get_result("start_records", target=ledger, tags=["pay-alice"])
        cluster.start_node(1)
        assert await cluster.wait_until_healthy(60)
        async with start_application(cluster) as application:
            next_sequence = (await application.get_result("resume", id=session["id"]))["next_sequence"]
            [outcome] = await application.get_result("fetch", sequences=[sequence])
            is_saved = "result" in outcome if IS_CONTROL else sequence < next_sequence
            if not is_saved:
                ledger = await application.get_result("import", name="ledger")
                await application.get_result("call", target=ledger, method="record", arguments={"tag": "pay-alice"})
        log = await cluster.read_log("ledger")
        return [] if log == ["pay-alice"] else [f"sequence={sequence} is below {next_sequence=}, and log={log}"]


DRIVER_PATH = support.build_driver() if IS_CONTROL else build_old_driver()
run_scenario(scenario)
