# test: race
"""Repeating a `deploy` that was interrupted must leave one component, which has the name.

The command gets SIGINT (Ctrl-C) while the nodes compile its new module. The control lets it finish.
"""

import signal
import time

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until


def run_scenario():
    first_module, second_module = build_agent()
    cluster = Cluster()
    cluster.query_json("deploy", "registry", first_module)
    command = [
        "deploy",
        "escrow",
        second_module,
        {"registry": create_root_reference("registry")},
        "--label",
        "role=escrow",
    ]
    process = cluster.start_command(*command)
    if not IS_CONTROL:
        assert wait_until(lambda: cluster.run_command("audit").stdout.count("spawn module") == 2, 30, 0)
        process.send_signal(signal.SIGINT)
    first_exit_code = process.wait()
    assert IS_CONTROL or first_exit_code != 0, "missed trigger: the command finished before the signal"
    time.sleep(8)
    inspection = cluster.run_command("inspect", "escrow")
    repetition = cluster.run_command(*command)
    time.sleep(2)
    names = [row["name"] for row in cluster.query_json("list", "--label", "role=escrow")]
    start_count = len(cluster.call_method("registry", "get_log"))
    return names == ["escrow"] and start_count == 1, (
        f"inspect_error={inspection.stderr!r} repeated_exit_code={repetition.returncode} "
        f"live_component_names={names} committed_start_count={start_count}"
    )


run_reproduction(run_scenario)
