# test: pass
"""A `previous` type that lacks a stored field, which the running module reads, must be refused.

The trigger is that the records predate an earlier `compatible_since`. The control runs `vatwork migrate` first.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1, v2, v3 = (build_module("incomplete_previous_type.rs", feature) for feature in ("v1", "v2", "v3"))
    with Cluster() as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account", id=1, available=300, locked=700)
        assert cluster.try_upgrade("ledger", v2)
        assert cluster.call("ledger", "get_balances", id=1) == [300, 700]
        if IS_CONTROL:
            cluster.run("migrate", "ledger")
        cluster.try_upgrade("ledger", v3)
        balances = cluster.call("ledger", "get_balances", id=1)
        if balances == [300, 700]:
            return []
        return [f"balances={balances}, expected=[300, 700], can_roll_back={cluster.try_upgrade('ledger', v2)}"]


run_reproduction(find_violations)
