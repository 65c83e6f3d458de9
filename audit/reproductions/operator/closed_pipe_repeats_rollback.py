"""A second `rollback` undoes a first one that printed its result.

Each `rollback` is piped into `head -n 1`, which prints the line with the result and may exit before the next line is
written. The control pipes into `sed -n 1p`, which reads all of its input.
"""

import subprocess

from support import BINARY, IS_CONTROL, Cluster, build_agent, run_reproduction

RUN_COUNT = 150


def run_scenario():
    old_module, new_module = build_agent()
    cluster = Cluster(node_count=1)
    cluster.query_json("deploy", "worker", old_module)
    cluster.query_json("upgrade", "worker", new_module)
    pipeline = f'"$0" rollback worker --config "$1" | {"sed -n 1p" if IS_CONTROL else "head -n 1"}'
    previous_line = None
    for incarnation in range(3, 3 + RUN_COUNT):
        command = ["bash", "-o", "pipefail", "-c", pipeline, BINARY, cluster.config_path]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        line = result.stdout.strip()
        if not line.startswith(f"Upgraded worker to incarnation {incarnation}:"):
            assert result.returncode == 0, result.stderr
            return False, f"after {previous_line=}, the next rollback changed nothing and exited with 0: {line=}"
        previous_line = line
    return True, f"each of {RUN_COUNT} rollbacks undid the previous one"


run_reproduction(run_scenario)
