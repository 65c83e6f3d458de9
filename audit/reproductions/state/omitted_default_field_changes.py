# test: pass
"""An idle record must keep its default if the new one fills a field that was omitted as empty.

The field's struct has a member with `#[serde(bound)]`. The control runs `vatwork migrate` first.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1, v2, v3 = (build_module("omitted_default_field_changes.rs", version) for version in ("v1", "v2", "v3"))
    with Cluster(1) as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account")
        assert cluster.try_upgrade("ledger", v2)
        if IS_CONTROL:
            cluster.run("migrate", "ledger")
        assert cluster.try_upgrade("ledger", v3) or not IS_CONTROL
        fees = cluster.call("ledger", "list_fees")
    return [f"fees={fees}, expected=[]"] if fees else []


run_reproduction(find_violations)
