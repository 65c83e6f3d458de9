# test: race
"""A `deploy` that times out, and is repeated until it succeeds, takes effect once.

The first run times out while the nodes are paused, and its spawn commits afterwards. The contract sends one
payment at its start and exits on its first call. The control pauses no node.
"""

import signal
import time

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until

MAX_RUN_COUNT = 5


def run_scenario():
    first_module, second_module = build_agent()
    cluster, registry = Cluster(), create_root_reference("registry")
    cluster.query_json("deploy", "registry", first_module)
    command = ["deploy", "contract", second_module, {"registry": registry}, "--label", "role=contract"]
    process = cluster.start_command(*command, "--timeout", 60 if IS_CONTROL else 5)
    if not IS_CONTROL:
        assert wait_until(lambda: cluster.run_command("audit").stdout.count("spawn module") == 2, 30, 0)
        cluster.signal_nodes(cluster.nodes, signal.SIGSTOP)
    exit_codes = [process.wait()]
    cluster.signal_nodes(cluster.nodes, signal.SIGCONT)
    assert IS_CONTROL or exit_codes != [0], "missed trigger: the command finished before the pause"
    (row,) = wait_until(lambda: cluster.query_json("list", "--label", "role=contract"), 30)
    cluster.call_method(row["component"], "send_entries", target=registry, entries=[], exits=True)
    while exit_codes[-1] == 1 and len(exit_codes) < MAX_RUN_COUNT:
        result = cluster.run_command(*command)
        print(f"exit_code={result.returncode} stdout={result.stdout!r} stderr={result.stderr!r}")
        exit_codes.append(result.returncode)
    time.sleep(2)
    payment_count = len(cluster.call_method("registry", "get_log"))
    return payment_count == 1, f"exit_codes={exit_codes} payment_count={payment_count}"


run_reproduction(run_scenario)
