# test: pass
"""After an accepted rollback, a method must still store a map whose only key is `None`, beside a record that keeps a field.

Refusing the rollback is correct too. In the control the key is a string.
"""

from harness import IS_CONTROL, Cluster, CommandError, build_module, run_reproduction


def find_violations():
    v1, v2 = (build_module("none_key_traps_after_rollback.rs", feature) for feature in ("v1", "v2"))
    order = {"day": 1, "owner": "ann" if IS_CONTROL else None, "cents": 500}
    with Cluster(1) as cluster:
        cluster.deploy("desk", v1)
        assert cluster.try_upgrade("desk", v2)
        assert cluster.call("desk", "add_order", **order) == 500
        cluster.try_upgrade("desk", v1)
        try:
            totals = [cluster.call("desk", "add_order", **order) for _ in range(2)]
        except CommandError as error:
            if "trap" not in str(error).lower():
                raise
            return [f"add_order failed: {error}"]
    return [] if totals == [1000, 1500] else [f"{totals=}, expected=[1000, 1500]"]


run_reproduction(find_violations)
