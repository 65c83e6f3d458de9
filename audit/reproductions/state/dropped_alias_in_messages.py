# test: pass
"""Deleting an alias that an awaited result or a queued message still needs.

The steps follow the manual: rename with `alias`, run `vatwork migrate`, drop the alias. No flag is passed.
The control upgrades to v2 again instead of dropping the alias.
"""

import time

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def poll_until_nonzero(read_value):
    deadline = time.monotonic() + 5
    while not (value := read_value()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def find_violations():
    v1, v2, v3 = (build_module("dropped_alias_in_messages.rs", feature) for feature in ("v1", "v2", "v3"))
    with Cluster() as cluster:
        for name in ("market", "watcher", "receiver"):
            cluster.deploy(name, v1)
        cluster.call("watcher", "place_order", market={"$ref": "root:market"})
        for name in ("watcher", "receiver"):
            assert cluster.try_upgrade(name, v2)
            print(cluster.run("migrate", name).rstrip())
        cluster.run("suspend", "receiver")
        cluster.run("call", "receiver", "credit_fill", '{"fill": {"paid": 500}}', "--one-way")
        for name in ("watcher", "receiver"):
            cluster.try_upgrade(name, v2 if IS_CONTROL else v3)
        cluster.run("resume", "receiver")
        assert poll_until_nonzero(lambda: cluster.call("market", "pay_fill", paid=500))
        violations = []
        for name in ("watcher", "receiver"):
            balance = poll_until_nonzero(lambda: cluster.call(name, "get_balance"))
            print(f"{name}: {cluster.run('dead-letters', name).rstrip()}")
            if balance != 500:
                violations.append(f"{name}: balance={balance}, expected=500")
        return violations


run_reproduction(find_violations)
