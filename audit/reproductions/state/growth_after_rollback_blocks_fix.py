# test: pass
"""A suspended component must accept a fix that changes no type.

The trigger is growth past the check's sample after an accepted rollback. The control adds 300 entries, not 3,000.
"""

from harness import IS_CONTROL, Cluster, CommandError, build_module, run_reproduction


def find_violations():
    v1, v2, v3 = (build_module("growth_after_rollback_blocks_fix.rs", f"v{number}") for number in range(1, 4))
    with Cluster() as cluster:
        cluster.deploy("escrow", v1)
        assert cluster.try_upgrade("escrow", v2)
        cluster.call("escrow", "lock_legs", first_id=1_000_000, count=1)
        assert cluster.try_upgrade("escrow", v1)
        cluster.call("escrow", "lock_legs", first_id=0, count=300 if IS_CONTROL else 3000)
        cluster.call("escrow", "settle", "--one-way")
        while "suspended" not in cluster.run("list"):
            pass
        if cluster.try_upgrade("escrow", v3, "--allow-removed-methods"):
            return []
        try:
            cluster.run("migrate", "escrow", "--timeout", 5)
        except CommandError as error:
            return [f"the fix is refused, and migrate fails: {error}"]
        return [] if cluster.try_upgrade("escrow", v3) else ["the fix is refused after migrate"]


run_reproduction(find_violations)
