# test: pass
"""After `rollout rollback` has exited with 0, no component may run the rollout's module.

The trigger is that `rollout start` is still running.
"""

from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until


def reproduce():
    first, second, cluster = build_module("positions"), build_module("positions", "v2"), Cluster(shard_count=3)
    names = [f"book{index}" for index in range(120)]
    cluster.deploy_component(names[0], first)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda name: cluster.query_json("deploy", name, first), names[1:]))
    session = cluster.connect_client().open_session()
    books = [session.import_name(name) for name in names]
    for attempt in range(1, 9):
        rollout_id = len(cluster.query_json("rollout", "list")) + 1
        start = cluster.start_command("rollout", "start", second, "--from", first, "--canary", 0)
        if IS_CONTROL:
            start.wait()
        assert wait_until(lambda: cluster.run_command("rollout", "status", rollout_id).exit_code == 0, 30, 0)
        rollback = cluster.run_command("rollout", "rollback", rollout_id)
        print(start.communicate()[0], rollback)
        remaining_count = sum(book.call("get_version") == 2 for book in books)
        if remaining_count and rollback.exit_code == 0:
            return (
                True,
                f"attempt {attempt}: {remaining_count} components run the new module after exit code 0 and {rollback.stdout!r}",
            )
    return False, f"{attempt} rollbacks were complete or failed"


run_reproduction(reproduce)
