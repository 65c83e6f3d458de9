# test: pass
"""An idle record must keep its limit when a field is renamed inside a defaulted struct that it lacks.

The control keeps the old name as an alias.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1, v2, v3 = (
        build_module("renamed_field_in_default.rs", features)
        for features in ("v1", "v2", "v3,control" if IS_CONTROL else "v3")
    )
    with Cluster() as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account")
        assert cluster.try_upgrade("ledger", v2)
        expected = cluster.call("ledger", "get_limit")
        cluster.try_upgrade("ledger", v3)
        limit = cluster.call("ledger", "get_limit")
    return [] if limit == expected else [f"limit={limit}, expected={expected}"]


run_reproduction(find_violations)
