# test: pass
"""After `vatwork migrate` succeeds, the next version can drop an alias.

The trigger is an earlier rollback of a version that added an optional field. The control omits that version.
"""

from harness import IS_CONTROL, Cluster, CommandError, build_module, run_reproduction


def find_violations():
    v1, v2, v3, v4 = (build_module("migrate_skips_records.rs", f"v{number}") for number in range(1, 5))
    with Cluster() as cluster:
        cluster.deploy("ledger", v1)
        if not IS_CONTROL:
            assert cluster.try_upgrade("ledger", v2)
        cluster.call("ledger", "open_account", id=1, escrowed=700)
        if not IS_CONTROL and not cluster.try_upgrade("ledger", v1):
            return []
        if not cluster.try_upgrade("ledger", v3):
            return []
        try:
            print(cluster.run("migrate", "ledger").rstrip())
        except CommandError as error:
            print(f"migrate reports a failure: {error}")
            assert cluster.call("ledger", "get_escrowed", id=1) == 700
            return []
        if not cluster.try_upgrade("ledger", v4):
            return ["the alias cannot be dropped although migrate succeeded"]
        escrowed = cluster.call("ledger", "get_escrowed", id=1)
        return [] if escrowed == 700 else [f"escrowed={escrowed} after migrate and the upgrade, expected=700"]


run_reproduction(find_violations)
