"""`rollout rollback 1` must change only the components that rollout 1 upgraded.

Rollout 1 upgrades one canary and is aborted. Rollout 2 then upgrades the others. The control leaves out rollout 2.
"""

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until


def run_scenario():
    old_module, new_module = build_agent()
    cluster = Cluster()
    names = [f"worker-{index}" for index in range(8)]
    for name in names:
        cluster.query_json("deploy", name, old_module)

    def get_versions():
        return {name: cluster.call_method(name, "get_version") for name in names}

    start = cluster.start_command(
        "rollout", "start", new_module, "--from", old_module, "--soak", "5min", "--concurrency", 1
    )
    assert wait_until(lambda: "soaking" in cluster.run_command("rollout", "status", 1).stdout, 60)
    cluster.query_json("rollout", "abort", 1)
    start.wait(30)
    if not IS_CONTROL:
        cluster.query_json("rollout", "start", new_module, "--from", old_module, "--canary", 0)
    previous_versions = get_versions()
    status = " ".join(cluster.run_command("rollout", "status", 1).stdout.split())
    rollback = cluster.run_command("rollout", "rollback", 1)
    changed_count = sum(version != previous_versions[name] for name, version in get_versions().items())
    print(status)
    return (
        changed_count <= 1,
        f"rollout 1 upgraded 1 component; its rollback has exit_code={rollback.returncode} changed_count={changed_count}",
    )


run_reproduction(run_scenario)
