# test: pass
# test: fail --serialize
# known issue: Lost data and wrong answers
# trigger: A Rust program serializes the deprecated `get_next_sequence()` after a takeover, and compares it with stored
#   numbers elsewhere
# effect: It takes an unsaved call for a saved one, and does not repeat it.
# avoid: Ask `fetch_result` whether a call was saved.
"""A program written for release 0.2 must not take an unsaved payment for a saved one after a rebuild.

Release 0.2 documented that after `resume_session` exactly the commands below `get_next_sequence()` were admitted.
The application crashes while the node is down, and repeats the payments that are not below that number.
A compile error counts as held. The control asks `fetch_result` instead.
With `--serialize` the program only serializes the number, and another one compares it.
"""

import subprocess
import sys
from pathlib import Path

import support
from support import IS_CONTROL, run_scenario, start_application, start_cluster


def build_old_driver() -> Path | None:
    """Returns None if `get_next_sequence` does not compile."""
    base_project = support.build_driver().parents[2]
    name = "serializing_session_driver" if "--serialize" in sys.argv else "old_session_driver"
    project, source_path = base_project.with_name(name), Path(__file__).parent / "session_driver.rs"
    project.mkdir(exist_ok=True)
    # The scenario compares the number on the program's behalf, which in Rust requires an integer.
    expression = (
        "session.get_next_sequence()" if "--serialize" in sys.argv else "0_u64.max(session.get_next_sequence())"
    )
    source = source_path.read_text().replace("session.get_sequence_end()", expression)
    (project / "main.rs").write_text(source)
    manifest = (base_project / "Cargo.toml").read_text().replace(str(source_path), "main.rs")
    (project / "Cargo.toml").write_text(manifest.replace('"session_driver"', f'"{name}"'))
    (project / "Cargo.lock").write_text((base_project / "Cargo.lock").read_text())
    command = ["cargo", "build", "-q", "-j4", "--target-dir", base_project / "target"]
    result = subprocess.run(command, cwd=project, capture_output=True, text=True, check=False)
    assert result.returncode == 0 or "get_next_sequence" in result.stderr, result.stderr
    return base_project / "target/debug" / name if result.returncode == 0 else None


async def scenario():
    if not IS_CONTROL:
        if not (driver_path := build_old_driver()):
            return []
        support.build_driver = lambda: driver_path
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


run_scenario(scenario)
