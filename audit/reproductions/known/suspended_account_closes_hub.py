# test: fail
# known issue: Hangs and crashes
# trigger: A hub's method has queued about 16,000 messages at one suspended account
# effect: Its calls for [other accounts](journal/bugs/stalled-queues-close-a-hub.md#left-open) are refused too, or wait.
# avoid: Resume or terminate the account.
"""A suspended account's full queue must not close its hub to another account. The control does not suspend it."""

import contextlib
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction
from vatwork.errors import OverloadedError

BATCH_COUNT, BATCH_SIZE, PROBE_COUNT = 100, 250, 100


def reproduce():
    module, cluster = build_module("account_hub"), Cluster(1)
    for name in ("suspended", "healthy"):
        cluster.deploy_component(name, module, accounts=[])
    cluster.deploy_component("hub", module, accounts=[refer_to("suspended"), refer_to("healthy")])
    if not IS_CONTROL:
        cluster.query_json("suspend", "suspended")
    hub = cluster.connect_client().open_session(sheds_load=True).import_name("hub")
    for _ in range(BATCH_COUNT):
        with contextlib.suppress(OverloadedError):
            for call in [hub.start_call("start_trade", account_index=0) for _ in range(BATCH_SIZE)]:
                call.wait_for_result()

    # A refusal for delay alone expires after 3 s.
    time.sleep(5)
    refusal_count, path = 0, "/v1/components/hub/call/start_trade"
    for _ in range(PROBE_COUNT):
        cluster.send_http(1, path, {"account_index": 0})
        refusal_count += cluster.send_http(1, path, {"account_index": 1})[0] != 200
    queued_count = cluster.query_json("inspect", "suspended")["summary"]["queued_event_count"]
    return refusal_count > PROBE_COUNT // 10, f"{refusal_count=} of {PROBE_COUNT} with {queued_count=}"


run_reproduction(reproduce)
