# test: pass
"""Values that an upgrade reported as discarded must not reappear in a later version's new field.

The control runs `vatwork migrate` between the two upgrades.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1, v2, v3 = (build_module("discarded_field_returns.rs", feature) for feature in ("v1", "v2", "v3"))
    with Cluster() as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account", id=1, balance=100, rebate=40)
        cluster.call("ledger", "open_account", id=2, balance=99, rebate=40)
        assert cluster.try_upgrade("ledger", v2)
        cluster.call("ledger", "deposit", id=2, amount=1)
        assert [cluster.call("ledger", "get_total", id=id) for id in (1, 2)] == [100, 100]
        if IS_CONTROL:
            cluster.run("migrate", "ledger")
        cluster.try_upgrade("ledger", v3)
        totals = [cluster.call("ledger", "get_total", id=id) for id in (1, 2)]
        return [] if totals == [100, 100] else [f"totals={totals}, expected=[100, 100]"]


run_reproduction(find_violations)
