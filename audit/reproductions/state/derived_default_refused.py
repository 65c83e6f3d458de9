# test: pass
"""An upgrade that adds an enum and a field with a default function to a defaulted struct must be accepted.

The control omits the enum.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1 = build_module("derived_default_refused.rs", "v1")
    v2 = build_module("derived_default_refused.rs", "v2,control" if IS_CONTROL else "v2")
    with Cluster() as cluster:
        cluster.deploy("desk", v1)
        is_accepted = cluster.try_upgrade("desk", v2, "--allow-removed-methods")
    return [] if is_accepted else ["the upgrade is refused even with --allow-removed-methods"]


run_reproduction(find_violations)
