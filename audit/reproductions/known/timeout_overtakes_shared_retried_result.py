# test: pass
"""A timer must follow a result that had been resolved in its shard before the timer was even set.

A hub calls a contract with `retry_on_upgrade` and shares the promise with an escrow. The contract answers with its
own promise, which has many earlier watchers. It resolves that, and then starts the escrow's deadline.
All components are in one shard. The control makes the hub's call with `call`.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

WATCHER_COUNT, TRADE_COUNT = 20_000, 3


def reproduce():
    module, cluster, orders = build_module("trader"), Cluster(node_count=1, replica_count=1), []
    for index in range(TRADE_COUNT):
        hub, escrow, contract = (f"{name}{index}" for name in ("hub", "escrow", "contract"))
        for name in (hub, escrow, contract):
            cluster.deploy_component(name, module)
        cluster.call_method(contract, "create_result")
        cluster.call_method(contract, "add_watchers", watcher_count=WATCHER_COUNT)
        cluster.call_method(hub, "request_result", source=refer_to(contract), is_retried=not IS_CONTROL)
        cluster.call_method(hub, "share_result", receiver=refer_to(escrow))
        cluster.call_method(escrow, "watch_result")
        cluster.call_method(contract, "resolve_and_set_deadline", escrow=refer_to(escrow), delay_ms=1)
        assert wait_until(lambda: len(cluster.call_method(escrow, "get_events")) == 2, 30)
        orders.append(cluster.call_method(escrow, "get_events"))
    reversed_count = orders.count(["timeout", "result"])
    return reversed_count, f"the timeout preceded the result in {reversed_count} of {len(orders)} trades"


run_reproduction(reproduce)
