# test: pass
"""A hold must stay with its owner if the root's value moves to a new object after a rollback.

Refusing the rollback is correct too. The control gives the struct an `UnknownFields` member.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    suffix = ",control" if IS_CONTROL else ""
    v1, v2 = (build_module("root_moved_after_rollback.rs", feature + suffix) for feature in ("v1", "v2"))
    expected = {"ann": None, "bob": 700}
    with Cluster() as cluster:
        cluster.deploy("bank", v1)
        assert cluster.try_upgrade("bank", v2)
        cluster.call("bank", "open_account", owner="bob")
        cluster.try_upgrade("bank", v1)
        cluster.call("bank", "replace_account", owner="ann")
        assert cluster.try_upgrade("bank", v2)
        holds = dict(cluster.call("bank", "list_holds"))
    return [] if holds == expected else [f"holds={holds}, expected={expected}"]


run_reproduction(find_violations)
