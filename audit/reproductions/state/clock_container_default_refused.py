"""An upgrade that adds a field to a `#[serde(default)]` struct must be accepted, also if its default is the time.

In the control that default is a constant.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1 = build_module("clock_container_default_refused.rs", "v1")
    v2 = build_module("clock_container_default_refused.rs", "v2,control" if IS_CONTROL else "v2")
    with Cluster() as cluster:
        cluster.deploy("desk", v1)
        is_accepted = cluster.try_upgrade("desk", v2, "--allow-removed-methods")
    return [] if is_accepted else ["the upgrade is refused even with --allow-removed-methods"]


run_reproduction(find_violations)
