# test: pass requires=release-0.3 --sdk-0.3
"""An idle record must keep its default if the new one differs only between the sampled times.

The control runs `vatwork migrate` first.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1, v2, v3 = (build_module("default_changes_between_samples.rs", version) for version in ("v1", "v2", "v3"))
    with Cluster(1) as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account")
        assert cluster.try_upgrade("ledger", v2)
        if IS_CONTROL:
            cluster.run("migrate", "ledger")
        assert (
            cluster.try_upgrade(
                "ledger", v3, *([] if IS_CONTROL else ["--allow-removed-methods", "--confirm-defaults"])
            )
            or not IS_CONTROL
        )
        limit = cluster.call("ledger", "get_limit")
    return [] if limit == 1000 else [f"limit={limit}, expected=1000"]


run_reproduction(find_violations)
