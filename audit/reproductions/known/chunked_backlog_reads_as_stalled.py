# test: pass
"""A due timer must wait for a backlog whose large messages advance in chunks, without any fault.

Each payer commits a document of 1 MB and then a payment, before any escrow's timer is set. The links have a delay of
20 ms. In the control each payer sends the same bytes as 333 documents of 3 KB.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until

TRADE_COUNT = next((int(flag[14:]) for flag in sys.argv if flag.startswith("--trade-count=")), 16)
DELAY_S = next((int(flag[11:]) for flag in sys.argv if flag.startswith("--delay-ms=")), 20) / 1000
DOCUMENTS = (
    {"document_count": 333, "document_bytes": 3000} if IS_CONTROL else {"document_count": 1, "document_bytes": 10**6}
)


def reproduce():
    module, cluster = build_module("document_payer"), Cluster(shard_count=2, has_proxy=bool(DELAY_S))
    for index in range(TRADE_COUNT):
        cluster.deploy_component(f"payer{index}", module, 1)
        cluster.deploy_component(f"escrow{index}", module, 2)
    client = cluster.connect_client()
    payer_session, escrow_session = (client.open_session(shard=shard) for shard in (1, 2))
    trades = [
        [payer_session.import_name(f"{role}{index}") for role in ("payer", "escrow")] for index in range(TRADE_COUNT)
    ]
    escrows = [escrow_session.import_name(f"escrow{index}") for index in range(TRADE_COUNT)]
    leaders = [shard["leader"] for shard in cluster.list_shards()]
    if DELAY_S:
        cluster.set_link_delay(DELAY_S)
    for call in [payer.start_call("send_payment", escrow=escrow, **DOCUMENTS) for payer, escrow in trades]:
        call.wait_for_result()
    for call in [escrow.start_call("set_deadline", delay_ms=100) for escrow in escrows]:
        call.wait_for_result()
    start_s, times_s = time.monotonic(), {}

    def list_orders():
        orders = [call.wait_for_result() for call in [escrow.start_call("get_events") for escrow in escrows]]
        for event in {event for order in orders for event in order}:
            times_s.setdefault(event, round(time.monotonic() - start_s, 1))
        return all(len(order) == 2 for order in orders) and orders

    assert (orders := wait_until(list_orders, 180)), f"{times_s=}"
    later_leaders = [shard["leader"] for shard in cluster.list_shards()]
    reversed_count = orders.count(["timeout", "payment"])
    return reversed_count, f"{reversed_count=} of {TRADE_COUNT} first_{times_s=} {leaders=} {later_leaders=}"


run_reproduction(reproduce)
