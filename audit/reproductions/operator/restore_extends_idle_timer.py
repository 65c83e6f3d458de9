# test: pass
# measures latency
"""After a restore, each timer continues with the delay that remained at the backup.

A component in an otherwise idle shard sets a timer of one hour, and the backup follows 15 s later. The control calls
the component once just before the backup.
"""

import time

from support import IS_CONTROL, Cluster, build_agent, run_reproduction

DELAY_S, IDLE_DURATION_S, TOLERANCE_S = 3600, 15, 5


def get_remaining_delay_s(cluster):
    (timer,) = cluster.query_json("inspect", "escrow")["watchers"]
    return timer["due_unix_us"] / 1e6 - time.time()


def run_scenario():
    module, _ = build_agent()
    original, target = Cluster(node_count=1), Cluster(node_count=1)
    original.query_json("deploy", "escrow", module)
    # A leader stores its clock at intervals that grow with its age.
    time.sleep(IDLE_DURATION_S + 5)
    original.call_method("escrow", "set_deadline", delay_ms=DELAY_S * 1000)
    due_time = time.monotonic() + DELAY_S
    time.sleep(IDLE_DURATION_S)
    if IS_CONTROL:
        original.call_method("escrow", "get_version")
    expected_s = due_time - time.monotonic()
    archive = original.root / "cluster.backup"
    original.query_json("backup", archive)
    original.stop_nodes()
    target.query_json("restore", archive)
    actual_s = get_remaining_delay_s(target)
    return actual_s <= expected_s + TOLERANCE_S, f"the remaining delay has {actual_s=:.1f} {expected_s=:.1f}"


run_reproduction(run_scenario)
