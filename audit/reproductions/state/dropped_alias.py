# test: pass
"""Deleting the alias of an optional field while records still use the old name.

The upgrade must be refused, or the field must keep its value. The control runs `vatwork migrate` first.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1, v2, v3 = (build_module("dropped_alias.rs", feature) for feature in ("v1", "v2", "v3"))
    with Cluster() as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account", id=1, available=300, escrow=700)
        assert cluster.try_upgrade("ledger", v2)
        assert cluster.call("ledger", "get_balances", id=1) == [300, 700]
        if IS_CONTROL:
            print(cluster.run("migrate", "ledger").rstrip())
        cluster.try_upgrade("ledger", v3)
        cluster.call("ledger", "lock_funds", id=1, amount=10)
        balances = cluster.call("ledger", "get_balances", id=1)
        if balances == [290, 710]:
            return []
        can_roll_back = cluster.try_upgrade("ledger", v2)
        return [f"balances={balances}, expected=[290, 710], can_roll_back={can_roll_back}"]


run_reproduction(find_violations)
