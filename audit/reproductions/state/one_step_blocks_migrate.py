# test: pass
"""`vatwork migrate` must rewrite the entries of a type that has only one default.

The trigger is one type in a `Vec` and in a `VecDeque`, which gains a collection. In the control both are a `Vec`.
"""

from harness import IS_CONTROL, Cluster, CommandError, build_with_selected_sdk, run_reproduction


def find_violations():
    suffix = ",control" if IS_CONTROL else ""
    v1, v2 = (build_with_selected_sdk("one_step_blocks_migrate.rs", version + suffix) for version in ["v1", "v2"])
    with Cluster(1) as cluster:
        cluster.deploy("escrow", v1)
        cluster.call("escrow", "add_legs")
        assert cluster.try_upgrade("escrow", v2)
        try:
            print(cluster.run("migrate", "escrow").rstrip())
        except CommandError as error:
            return [f"migrate fails: {error}"]
        amounts = cluster.call("escrow", "get_amounts")
    return [] if amounts == [7, 8] else [f"{amounts=}, expected=[7, 8]"]


run_reproduction(find_violations)
