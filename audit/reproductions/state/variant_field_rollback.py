# test: pass
"""The remedy that a refused rollback names must compile and keep the field, also for an enum's struct variant.

The control uses a newtype variant, whatever the refusal says.
"""

from harness import IS_CONTROL, Cluster, CommandError, build_module, run_reproduction


def find_violations():
    v1, v2 = (build_module("variant_field_rollback.rs", feature) for feature in ("v1", "v2"))
    with Cluster() as cluster:
        cluster.deploy("ledger", v1)
        assert cluster.try_upgrade("ledger", v2)
        cluster.call("ledger", "lock_position")
        try:
            cluster.run("upgrade", "ledger", v1)
        except CommandError as refusal:
            print(refusal)
            uses_newtype = IS_CONTROL or "newtype variant" in str(refusal)
            try:
                rebuilt = build_module("variant_field_rollback.rs", "v4" if uses_newtype else "v3")
            except CommandError as error:
                if "UnknownFields" not in str(error):
                    raise
                return ["the rollback is refused, and a variant with an UnknownFields member does not compile"]
            if not cluster.try_upgrade("ledger", rebuilt):
                return ["the rebuilt module is refused"]
        cluster.call("ledger", "move_position")
        assert cluster.try_upgrade("ledger", v2)
        hold = cluster.call("ledger", "get_hold", key=2)
    return [] if hold == 700 else [f"hold={hold}, expected=700"]


run_reproduction(find_violations)
