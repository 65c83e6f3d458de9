# test: pass
"""An upgrade to the same module must be accepted, although a parameter has two defaults of 550 kB.

In the control they belong to a stored type instead.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    module = build_module("large_defaults_disable_check.rs", "v2" if IS_CONTROL else "v4")
    with Cluster() as cluster:
        cluster.deploy("ledger", module)
        is_accepted = cluster.try_upgrade("ledger", module, "--allow-removed-methods")
    return [] if is_accepted else ["the unchanged module is refused even with --allow-removed-methods"]


run_reproduction(find_violations)
