# test: pass
"""A closure of `Map::update` only reads its entry through a second handle, which stays allowed.

It must also work on a record from before an upgrade with a migration step. The control runs `migrate` first.
"""

from support import IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    first, second = build_module("nested_ledger"), build_module("nested_ledger", "v2")
    cluster = Cluster(1)
    cluster.deploy_component("ledger", first)
    cluster.call_method("ledger", "open_account", account="a")
    cluster.call_method("ledger", "deposit", account="a", amount=1)
    cluster.query_json("upgrade", "ledger", second)
    if IS_CONTROL:
        cluster.query_json("migrate", "ledger")
    answers = [cluster.send_http("components/ledger/call/deposit", {"account": "a", "amount": 1}) for _ in range(2)]
    total = cluster.call_method("ledger", "get_total", account="a")
    return total != 103, f"{total=} {answers[0]=}"


run_reproduction(reproduce)
