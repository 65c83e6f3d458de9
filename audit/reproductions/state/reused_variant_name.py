# test: pass
"""A stored variant must not turn into another when a later version reuses its former name.

The control runs `vatwork migrate` before that upgrade.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1, v2, v3 = (build_module("reused_variant_name.rs", feature) for feature in ("v1", "v2", "v3"))
    with Cluster() as cluster:
        cluster.deploy("escrow", v1)
        cluster.call("escrow", "refund_lock", id=1)
        assert cluster.try_upgrade("escrow", v2)
        assert cluster.call("escrow", "get_status", id=1) == "Refunded"
        if IS_CONTROL:
            cluster.run("migrate", "escrow")
        cluster.try_upgrade("escrow", v3)
        status = cluster.call("escrow", "get_status", id=1)
        return [] if status == "Refunded" else [f"status={status}, expected=Refunded"]


run_reproduction(find_violations)
