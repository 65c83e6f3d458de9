# test: pass
"""An upgrade that changes a default must be refused while a live record lacks the field.

The trigger is a change in the second of two value types that share a name. The control changes the first.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    features = ["v1", "v3", "v3,v4,control" if IS_CONTROL else "v3,v4"]
    v1, v3, v4 = (build_module("migrate_runs_other_step.rs", version) for version in features)
    with Cluster(1) as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account", amount=7)
        assert cluster.try_upgrade("ledger", v3)
        expected = cluster.call("ledger", "get_values")
        cluster.try_upgrade("ledger", v4)
        limits = cluster.call("ledger", "get_values")
    return [] if limits == expected else [f"{limits=} after the upgrade, {expected=}"]


run_reproduction(find_violations)
