# test: pass
"""A hold must stay with its owner if the root swaps values with an existing object after a rollback.

Refusing the rollback is correct too. The control gives the struct an `UnknownFields` member.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    suffix = ",control" if IS_CONTROL else ""
    v1, v2 = (build_module("root_swapped_after_rollback.rs", feature + suffix) for feature in ("v1", "v2"))
    with Cluster(1) as cluster:
        cluster.deploy("bank", v1)
        assert cluster.try_upgrade("bank", v2)
        cluster.call("bank", "open_accounts")
        cluster.try_upgrade("bank", v1)
        cluster.call("bank", "swap_accounts")
        assert cluster.try_upgrade("bank", v2)
        holds = dict(cluster.call("bank", "list_holds"))
    expected = {"ann": None, "bob": 700}
    return [] if holds == expected else [f"holds={holds}, expected={expected}"]


run_reproduction(find_violations)
