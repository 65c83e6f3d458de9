# test: race
"""After `resume --force`, a rollout must halt at the next trap (`--max-traps 0`).

The canary traps 20 times, which halts the rollout, and `resume --force` accepts those traps. The operator then rolls
that canary back, and the second canary traps 10 times. The control leaves out the rollback.
"""

import time

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until


def run_scenario():
    old_module, new_module = build_agent()
    cluster = Cluster()
    names = [f"worker-{index}" for index in range(8)]
    for name in names:
        cluster.query_json("deploy", name, old_module)

    def list_upgraded_names():
        return [name for name in names if cluster.call_method(name, "get_version") == 2]

    def is_soaking():
        return "soaking" in cluster.run_command("rollout", "status", 1).stdout

    def cause_traps(name, count):
        for _ in range(count):
            assert "defect of version 2" in cluster.run_command("call", name, "trap_in_v2").stderr

    start = cluster.start_command("rollout", "start", new_module, "--from", old_module, "--canary", 2, "--soak", "15s")
    assert wait_until(is_soaking, 60)
    first_canary, second_canary = list_upgraded_names()
    cause_traps(first_canary, 20)
    assert start.wait(60) == 1
    resumption = cluster.start_command("rollout", "resume", 1, "--force")
    assert wait_until(is_soaking, 20)
    if not IS_CONTROL:
        cluster.query_json("rollback", first_canary)
    cause_traps(second_canary, 10)
    time.sleep(2)
    assert len(list_upgraded_names()) <= 2, "missed trigger: the soak ended before the traps"
    exit_code = resumption.wait(90)
    upgraded_count = len(list_upgraded_names())
    return (
        exit_code != 0 and upgraded_count <= 2,
        f"after 10 new traps in the soak: exit_code={exit_code} upgraded_count={upgraded_count} of 8",
    )


run_reproduction(run_scenario)
