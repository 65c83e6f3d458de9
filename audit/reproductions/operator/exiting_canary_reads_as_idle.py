# test: race
# test: race --failover
"""A rollout halts for idle canaries only if none of them had a delivery to the new version during the soak.

The only canary handles one call in the soak and exits in it, as an escrow does when it settles. In the control it stays live.
With `--failover` its shard's leader is killed before the command's next sample. The command is paused meanwhile, to
lengthen that interval of 0.5 s. That variant's control kills no node.
"""

import signal
import sys
import time

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until

HAS_FAILOVER = "--failover" in sys.argv


def run_scenario():
    old_module, new_module = build_agent()
    cluster = Cluster(node_count=3 if HAS_FAILOVER else 1)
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
    if HAS_FAILOVER:
        start.send_signal(signal.SIGSTOP)
    cluster.call_method(
        canary, "send_entries", target=ledger, entries=["settled"], exits=HAS_FAILOVER or not IS_CONTROL
    )
    assert time.monotonic() < start_time + 40, "missed trigger: the soak ended before the call"
    if HAS_FAILOVER:
        if not IS_CONTROL:
            shard = int(canary.removeprefix("c").split(".")[0])
            cluster.stop_nodes([cluster.get_status()["shards"][shard]["leader"]])
        start.send_signal(signal.SIGCONT)
    _, stderr = start.communicate(timeout=150)
    assert cluster.call_method("ledger", "get_log") == ["settled"]
    return start.returncode == 0, f"exit_code={start.returncode}: {stderr.splitlines()[-1]}"


run_reproduction(run_scenario)
