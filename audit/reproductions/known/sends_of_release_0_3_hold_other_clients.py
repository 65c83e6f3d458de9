# test: fail requires=release-0.3
# known issue: Hangs and crashes
# trigger: HTTP sends that release 0.3 saved are still queued at the upgrade, and then exhaust their component's credit
#   for a callee that does not drain
# effect: [Every client's](journal/bugs/shared-lane-credit.md#sends-of-release-03) HTTP calls to that component wait.
# avoid: Resume or terminate the callee, or let such queues drain before the upgrade.
"""One client's sends that release 0.3 saved must not hold another client's call, which sends nothing.

The router is suspended until the node has restarted. The control makes the sends after the restart.
"""

import os
import signal
from pathlib import Path

from support import BINARY, IS_CONTROL, refer_to, run_reproduction, start_old_cluster, wait_until

from audit.builds import compile_module

ORDER_COUNT, MEMO_BYTES, TIMEOUT_S = 60, 400_000, 20


def reproduce():
    source_path = Path(__file__).parent / "components" / "order_router.rs"
    module = compile_module(Path(os.environ["VATWORK_0_3_BINARY"]), source_path, "")
    cluster = start_old_cluster("VATWORK_0_3_BINARY")
    cluster.deploy_component("ledger", module)
    cluster.deploy_component("router", module, ledger=refer_to("ledger"))
    token = cluster.run_command("token", "create", "sender", "--root", "router").stdout.strip()
    for name in ("ledger", "router"):
        cluster.query_json("suspend", name)

    def send_orders():
        path, order = "/v1/components/router/send/route_by_tail_call", {"memo": "x" * MEMO_BYTES, "amount": 1}
        for _ in range(ORDER_COUNT):
            status, body = cluster.send_http(1, path, order, token=token, timeout_s=60)
            assert status == 200, f"{status=} {body=}"

    def count_queued_events(name):
        return cluster.query_json("inspect", name)["summary"]["queued_event_count"]

    if not IS_CONTROL:
        send_orders()
    cluster.stop_node(1, signal.SIGTERM)
    cluster.inner.binary = BINARY
    cluster.start_node(1)
    assert cluster.wait_until_healthy(60), "the current binary did not start"
    if IS_CONTROL:
        send_orders()
    cluster.query_json("resume", "router")
    assert wait_until(lambda: count_queued_events("ledger"), 60), "the router passed on no order"
    path = "/v1/components/router/call/record_order"
    status, _ = cluster.send_http(1, path, {"memo": "", "amount": 1}, timeout_s=TIMEOUT_S)
    queued_count = count_queued_events("router")
    cluster.query_json("resume", "ledger")
    assert wait_until(lambda: count_queued_events("router") == 0, 60), "the router did not drain"
    return status != 200, f"the other client's call returned {status=} with {queued_count=}"


run_reproduction(reproduce)
