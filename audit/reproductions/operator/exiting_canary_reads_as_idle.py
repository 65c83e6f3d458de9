"""A rollout halts for idle canaries only if none of them had a delivery to the new version during the soak.

The only canary handles one call in the soak and exits in it, as an escrow does when it settles. In the control it stays live.
"""

import time

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until


def run_scenario():
    old_module, new_module = build_agent()
    cluster = Cluster(node_count=1)
    cluster.query_json("deploy", "ledger", old_module)
    for index in range(4):
        cluster.query_json("deploy", f"escrow-{index}", old_module, "--label", "kind=escrow")
    start_time = time.monotonic()
    start = cluster.start_command("rollout", "start", new_module, "--label", "kind=escrow", "--soak", "40s")
    assert wait_until(lambda: "soaking" in cluster.run_command("rollout", "status", 1).stdout, 60)
    (canary,) = (row["component"] for row in cluster.query_json("list") if row["incarnation"] == 2)
    # The soak's first sample must precede the call.
    time.sleep(10)
    ledger = create_root_reference("ledger")
    cluster.call_method(canary, "send_entries", target=ledger, entries=["settled"], exits=not IS_CONTROL)
    assert time.monotonic() < start_time + 40, "missed trigger: the soak ended before the call"
    _, stderr = start.communicate(timeout=150)
    assert cluster.call_method("ledger", "get_log") == ["settled"]
    return start.returncode == 0, f"exit_code={start.returncode}: {stderr.splitlines()[-1]}"


run_reproduction(run_scenario)
