# test: fail
# known issue: Lost data and wrong answers
# trigger: A client's acknowledged call would grow a component past its storage quota
# effect: It is [rejected as `Trapped`](journal/bugs/storage-quota-skips-message.md#left-open), with no dead letter, and
#   later calls run.
# avoid: Wait for each call's result, or mark the method `#[must_complete]`.
"""A client's acknowledged call must run once its target has space, as a component's call does.

The ledger is at its `storage_quota_mib=1`. A client's payment is acknowledged, and another client then frees the
storage. In the control the ledger is half full.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until


def fill_quota(cluster):
    for count, byte_count in ((10, 10_000), (10, 1000), (1, 1000)):
        body = {"count": count, "byte_count": byte_count}
        assert any(cluster.send_http("components/ledger/call/store_receipts", body)[0] != 200 for _ in range(100))


def reproduce():
    module, cluster = build_module("trader"), Cluster(1, node_flags=["--storage-quota-mib", "1"])
    cluster.deploy_component("ledger", module)
    cluster.call_method("ledger", "store_receipts", count=50, byte_count=10_000)
    if not IS_CONTROL:
        fill_quota(cluster)
    ledger = cluster.connect_client().open_session(shard=1).import_name("ledger")
    payment = ledger.start_call("record_payment", receipt="x" * 5000)
    payment.wait_for_ack()
    time.sleep(1)
    cluster.call_method("ledger", "delete_receipts")
    events = wait_until(lambda: cluster.get_events("ledger"), 5)
    return events != ["payment"], f"{events=} letters={cluster.list_dead_letters('ledger', 'c1.0.0')}"


run_reproduction(reproduce)
