# test: pass
"""After a restore, `rollout rollback` must cancel its key in every unrecorded target that has queued events.

A backup's shards can be ahead of its record of a rollout's progress, so such an event can be an upgrade. A message to a
suspended target stands for it here. The control makes that target part of the next batch.
"""

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until


def run_scenario():
    old_module, new_module = build_agent()
    original, target = Cluster(node_count=1), Cluster(node_count=1)
    for index in range(4):
        original.query_json("deploy", f"worker-{index}", old_module)
    options = ["--from", old_module, "--soak", "1s", "--concurrency", 2 if IS_CONTROL else 1]
    assert "is halted" in original.run_command("rollout", "start", new_module, *options).stderr
    *_, busy, idle = (row["target"]["component"] for row in original.query_json("rollout", "status", 1)["targets"])
    original.query_json("suspend", busy)
    assert original.run_command("call", busy, "get_version", "--one-way").returncode == 0
    assert wait_until(lambda: original.query_json("inspect", busy)["summary"]["queued_event_count"], 60)
    archive = original.root / "cluster.backup"
    original.query_json("backup", archive)
    target.query_json("restore", archive)
    target.query_json("rollout", "rollback", 1, "--allow-removed-methods")
    counts = [len(target.query_json("inspect", component)["history"]) - 1 for component in (busy, idle)]
    return counts == [1, 0], f"cancellations in the busy and the idle target: {counts=}"


run_reproduction(run_scenario)
