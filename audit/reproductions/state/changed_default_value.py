# test: pass
"""An idle record and a saved message must keep the defaults that the running module reads for them.

The upgrade changes a default function's result, an enum's `#[default]` variant and an `impl Default`.
The control runs `vatwork migrate` and delivers the message first.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1, v2, v3 = (build_module("changed_default_value.rs", f"v{number}") for number in range(1, 4))
    with Cluster() as cluster:
        cluster.deploy("ledger", v1)
        cluster.call("ledger", "open_account", id=1, account={"balance": 7})
        assert cluster.try_upgrade("ledger", v2)
        expected = cluster.call("ledger", "get_account", id=1)
        if IS_CONTROL:
            cluster.run("migrate", "ledger")
        else:
            cluster.run("suspend", "ledger")
        cluster.run("call", "ledger", "open_account", '{"id": 2, "account": {"balance": 7}}', "--one-way")
        if IS_CONTROL:
            cluster.call("ledger", "get_account", id=2)
        cluster.try_upgrade("ledger", v3)
        if not IS_CONTROL:
            cluster.run("resume", "ledger")
        accounts = {
            "idle record": cluster.call("ledger", "get_account", id=1),
            "saved message": cluster.call("ledger", "get_account", id=2),
        }
    return [
        f"{name}: account={account}, expected={expected}" for name, account in accounts.items() if account != expected
    ]


run_reproduction(find_violations)
