# test: pass
# test: pass --promise
"""A client's failed one-way messages must count toward its own quota, and not stop a component for other callers.

A client sends one-way orders to a router without state, whose method makes a tail call to a ledger that refuses them.
Another client then has the router pass on a valid order. `--promise` returns the call's promise instead. The control
sends the same orders as calls.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until
from vatwork.errors import VatworkError

METHOD = "route_by_promise" if "--promise" in sys.argv else "route_by_tail_call"
ORDER_COUNT, MEMO_BYTES = (3000, 4000) if "--promise" in sys.argv else (24, 500_000)


def reproduce():
    module, cluster = build_module("order_router"), Cluster(1, node_flags=["--storage-quota-mib", "8"])
    cluster.deploy_component("ledger", module)
    cluster.deploy_component("router", module, ledger=refer_to("ledger"))
    with cluster.connect_client().open_session(shard=1) as session:
        router = session.import_name("router")
        for _ in range(ORDER_COUNT):
            try:
                (router.call if IS_CONTROL else router.send)(METHOD, memo="x" * MEMO_BYTES, amount=0)
            except VatworkError as error:
                assert "must be positive" in str(error), error
    assert wait_until(lambda: cluster.query_json("inspect", "router")["summary"]["queued_event_count"] == 0, 30)
    router = cluster.connect_client().open_session(shard=1).import_name("router")
    try:
        assert router.call(METHOD, memo="x" * MEMO_BYTES, amount=1) == 1
    except VatworkError as error:
        assert "storage_quota_bytes" in str(error), error
        return True, f"the valid order of another caller failed: {error}"
    return False, "the valid order of another caller succeeded"


run_reproduction(reproduce)
