# test: pass requires=release-0.3 --sdk-0.3
"""An idle record must keep its default, although an unrelated field's default reads the delivery's time.

`get_unix_time_us` makes no syscall. The control omits that default.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    suffix = ",control" if IS_CONTROL else ""
    v1, v2, v3, v4 = (build_module("clock_default_disables_check.rs", f"v{number}{suffix}") for number in range(1, 5))
    with Cluster() as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account")
        assert cluster.try_upgrade("ledger", v2, "--allow-removed-methods", "--confirm-defaults")
        expected = cluster.call("ledger", "get_account")
        cluster.try_upgrade("ledger", v3, "--allow-removed-methods", "--confirm-defaults")
        cluster.try_upgrade("ledger", v4, "--allow-removed-methods", "--confirm-defaults")
        account = cluster.call("ledger", "get_account")
    return [] if account == expected else [f"account={account}, expected={expected}"]


run_reproduction(find_violations)
