# test: pass
"""An idle record of a generic type must keep the default that the running module reads for it.

The control runs `vatwork migrate` first.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1, v2, v3 = (build_module("changed_generic_default.rs", f"v{number}") for number in range(1, 4))
    with Cluster() as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account", id=1, account={"balance": 7})
        assert cluster.try_upgrade("ledger", v2)
        if IS_CONTROL:
            cluster.run("migrate", "ledger")
        cluster.try_upgrade("ledger", v3)
        limit = cluster.call("ledger", "get_account", id=1)["limit"]
    return [] if limit == 1000 else [f"limit={limit}, expected=1000"]


run_reproduction(find_violations)
