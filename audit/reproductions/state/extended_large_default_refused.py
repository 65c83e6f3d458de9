# test: pass
"""An upgrade that adds an optional field must be accepted, also in a struct whose default exceeds 64 KiB.

The control's default is smaller than that.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    suffix = ",control" if IS_CONTROL else ""
    v1, v2 = (build_module("extended_large_default_refused.rs", feature + suffix) for feature in ("v1", "v2"))
    with Cluster(1) as cluster:
        cluster.deploy("desk", v1)
        return [] if cluster.try_upgrade("desk", v2) else ["the upgrade that adds the optional field note was refused"]


run_reproduction(find_violations)
