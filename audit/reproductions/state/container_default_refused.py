# test: pass
"""Adding a field with a default to a parameter's type is a safe upgrade, and must be accepted.

The struct gets `#[serde(default)]`, and its `Option` field still defaults to `None`. The control marks only the field.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1 = build_module("container_default_refused.rs", "v1")
    v2 = build_module("container_default_refused.rs", "v2,control" if IS_CONTROL else "v2")
    with Cluster() as cluster:
        cluster.deploy("book", v1)
        return [] if cluster.try_upgrade("book", v2, "--allow-removed-methods") else ["the upgrade was refused"]


run_reproduction(find_violations)
