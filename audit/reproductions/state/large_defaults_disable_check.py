# test: pass
"""An idle record must keep its default, although the defaults of unrelated fields total over 1 MiB.

In the control they total just under 1 MiB.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    suffix = ",control" if IS_CONTROL else ""
    v1, v2, v3 = (build_module("large_defaults_disable_check.rs", f"v{number}{suffix}") for number in range(1, 4))
    with Cluster() as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account")
        assert cluster.try_upgrade("ledger", v2)
        expected = cluster.call("ledger", "get_account")
        cluster.try_upgrade("ledger", v3)
        account = cluster.call("ledger", "get_account")
    return [] if account == expected else [f"account={account}, expected={expected}"]


run_reproduction(find_violations)
