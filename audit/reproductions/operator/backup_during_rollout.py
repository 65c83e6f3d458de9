# test: pass
"""A backup of a healthy cluster must succeed while a rollout upgrades its components one at a time.

The control takes the backup before the rollout.
"""

import re
import time

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until

COMPONENT_COUNT = 6000


def run_scenario():
    old_module, new_module = build_agent()
    cluster = Cluster()
    module_hash = cluster.query_json("deploy", "hub", old_module)["module"]
    for _ in range(COMPONENT_COUNT // 500):
        cluster.call_method("hub", "spawn_children", spawner={"$ref": "spawner"}, module=module_hash, count=500)
    assert wait_until(lambda: cluster.get_counters("hub").get("spawned") == COMPONENT_COUNT, 60)
    if not IS_CONTROL:
        cluster.start_command("rollout", "start", new_module, "--from", old_module, "--soak", "0s", "--concurrency", 1)
        # At least 100 components are upgraded.
        assert wait_until(lambda: re.search(r"\d{3}/", cluster.run_command("rollout", "list").stdout), 60)
    start_time = time.monotonic()
    result = cluster.run_command("backup", cluster.root / "cluster.backup")
    duration_s = time.monotonic() - start_time
    print(result.stderr, cluster.run_command("rollout", "list").stdout, sep="\n")
    return result.returncode == 0, f"the backup ended with exit_code={result.returncode} after {duration_s=:.0f}"


run_reproduction(run_scenario)
