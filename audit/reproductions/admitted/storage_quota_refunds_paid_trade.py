# test: fail
# known issue: Lost data and wrong answers
# trigger: A component reaches `storage_quota_mib`
# effect: A saved message, such as an escrow's `commit`, becomes a dead letter, and later ones run.
# avoid: Mark the method `#[must_complete]`.
"""Both escrows of a trade get its `commit`, or neither refunds.

The seller's escrow is at its `storage_quota_mib=1`. Its one-way `commit_trade` traps and is skipped, and the contract's
proof then makes it refund. In the control the escrow is half full.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction


def reproduce():
    module, cluster = build_module("escrow", "unmarked"), Cluster(node_flags=["--storage-quota-mib", "1"])
    for name in ("contract", "buyer", "seller"):
        cluster.deploy_component(name, module)
    for name in ("buyer", "seller"):
        cluster.call_method(name, "lock_funds", contract=refer_to("contract"))
    for count, byte_count in [(50, 10_000)] + ([] if IS_CONTROL else [(10, 10_000), (10, 1000), (1, 1000)]):
        for _ in range(1 if count == 50 else 100):
            body = {"count": count, "byte_count": byte_count}
            if cluster.send_http("components/seller/call/store_receipts", body)[0] != 200:
                break
    cluster.call_method("contract", "commit_and_exit", buyer=refer_to("buyer"), seller=refer_to("seller"))
    time.sleep(2)
    buyer, seller = (cluster.call_method(name, "get_state") for name in ("buyer", "seller"))
    return buyer != seller, f"{buyer=} {seller=} letters={cluster.list_dead_letters('seller')}"


run_reproduction(reproduce)
