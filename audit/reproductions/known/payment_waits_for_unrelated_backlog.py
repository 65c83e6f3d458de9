# test: pass
"""A payment to another shard must be saved one commit after it is sent, if its flow has no backlog.

A payer has sent many messages to a promise of a local receiver. One delivery resolves that promise and pays an
escrow in another shard. Once that is confirmed, a client sets the escrow's deadline. The control resolves no promise.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

TRADE_COUNT = 3


def reproduce():
    module, cluster, orders = build_module("trader"), Cluster(shard_count=2), []
    for index in range(TRADE_COUNT):
        payer, receiver, escrow = (f"{name}{index}" for name in ("payer", "receiver", "escrow"))
        for name, shard in ((payer, 1), (receiver, 1), (escrow, 2)):
            cluster.deploy_component(name, module, shard)
        if not IS_CONTROL:
            cluster.call_method(payer, "pipeline_items", item_count=20_000)
        send_time_us = cluster.call_method(
            payer, "resolve_and_pay", receiver=refer_to(receiver), escrow=refer_to(escrow)
        )
        cluster.call_method(escrow, "set_deadline", delay_ms=1)
        assert wait_until(lambda: len(cluster.call_method(escrow, "get_events")) == 2, 30)
        orders.append(cluster.call_method(escrow, "get_events"))
        delay_ms = (cluster.call_method(escrow, "get_payment_time_us") - send_time_us) // 1000
        print(f"{delay_ms=}")
    reversed_count = orders.count(["timeout", "payment"])
    return reversed_count, f"the timeout preceded the payment in {reversed_count} of {len(orders)} trades"


run_reproduction(reproduce)
