# test: pass requires=release-0.2 --sdk-0.2
"""A stored value must not change between two reads without a write, or the upgrade must be refused.

The modules are from the SDK that `--sdk-0.1` or `--sdk-0.2` selects. The upgrade adds a default that reads the time.
The trigger is that it also adds a collection to the elements of a `Vec`, which is empty in the stored record.
"""

from harness import IS_CONTROL, Cluster, build_with_selected_sdk, run_reproduction


def find_violations():
    versions = ["v1", "v2,control" if IS_CONTROL else "v2"]
    v1, v2 = (build_with_selected_sdk("clock_default_hidden_by_syscall.rs", version) for version in versions)
    with Cluster(1) as cluster:
        cluster.deploy("escrow", v1)
        cluster.call("escrow", "lock", id=1)
        if not cluster.try_upgrade("escrow", v2):
            return []
        first_us, second_us = (cluster.call("escrow", "get_deadline_us", id=1) for _ in range(2))
    return [] if first_us == second_us else [f"the deadline moved from {first_us=} to {second_us=}"]


run_reproduction(find_violations)
