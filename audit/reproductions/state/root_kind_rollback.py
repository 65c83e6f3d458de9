# test: pass
"""A rollback must be refused, or keep each hold with its owner, if other objects have the root's kind.

The control gives the struct an `UnknownFields` member.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    suffix = ",control" if IS_CONTROL else ""
    v1, v2 = (build_module("root_kind_rollback.rs", feature + suffix) for feature in ("v1", "v2"))
    with Cluster() as cluster:
        cluster.deploy("bank", v1)
        assert cluster.try_upgrade("bank", v2)
        cluster.call("bank", "open_subaccount", owner="bob")
        cluster.try_upgrade("bank", v1)
        cluster.call("bank", "replace_subaccount", owner="ann")
        assert cluster.try_upgrade("bank", v2)
        holds = dict(cluster.call("bank", "list_holds"))
    expected = {"ann": None, "bob": 700}
    return [] if holds == expected else [f"holds={holds}, expected={expected}"]


run_reproduction(find_violations)
