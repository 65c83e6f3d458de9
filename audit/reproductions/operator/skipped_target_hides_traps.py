# test: race
"""A rollout must count the traps of every component that it upgraded, even if that incarnation has ended.

The command is killed before it records its canary. The canary traps 20 times, and the operator terminates it. `resume`
halts, and `resume --force` accepts those traps. The next canary then traps 10 times, which must halt the rollout
(`--max-traps 0`). The control leaves out the termination.
"""

import signal
import time

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until

COMPONENT_COUNT = 8


def run_scenario():
    old_module, new_module = build_agent()
    cluster = Cluster()
    for index in range(COMPONENT_COUNT):
        cluster.query_json("deploy", f"worker-{index}", old_module)

    def list_upgraded_components():
        return [row["component"] for row in cluster.query_json("list", "--all") if row["incarnation"] > 1]

    def get_rollout():
        return cluster.query_json("rollout", "status", 1)["rollout"]

    def cause_traps(component, count):
        for _ in range(count):
            assert "defect of version 2" in cluster.run_command("call", component, "trap_in_v2").stderr

    # Compiles the module, so that a requested upgrade commits before the next check.
    cluster.query_json("rollout", "start", new_module, "--from", old_module, "--dry-run")
    start = cluster.start_command("rollout", "start", new_module, "--from", old_module, "--canary", 2, "--soak", "60s")

    def advance_rollout():
        # The process is stopped during each check, so that it cannot record the batch meanwhile.
        start.send_signal(signal.SIGCONT)
        time.sleep(0.001)
        start.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        return list_upgraded_components()

    assert "Started rollout 1" in start.stderr.readline()
    first_canary = wait_until(advance_rollout, 200, 0)[0]
    start.kill()
    assert get_rollout()["progress"]["upgraded_count"] == 0, "missed trigger: the batch was recorded"
    cause_traps(first_canary, 20)
    if not IS_CONTROL:
        cluster.query_json("terminate", first_canary)
    assert "trap_count=20" in cluster.run_command("rollout", "resume", 1).stderr
    resumption = cluster.start_command("rollout", "resume", 1, "--force")
    assert wait_until(lambda: get_rollout()["state"] == "soaking", 30)
    cause_traps(next(component for component in list_upgraded_components() if component != first_canary), 10)
    assert get_rollout()["state"] != "completed", "missed trigger: the soak ended before the traps"
    print(*resumption.communicate(timeout=90))
    upgraded_count = len(list_upgraded_components())
    return resumption.returncode != 0 and upgraded_count < COMPONENT_COUNT, (
        f"after 10 new traps in the soak: exit_code={resumption.returncode} {upgraded_count=} of {COMPONENT_COUNT}"
    )


run_reproduction(run_scenario)
