# test: pass requires=release-0.3
"""A method commits a debit under release 0.3, and its tail call traps after the upgrade. The outcome must be unknown.

The payee is suspended until the node has restarted. The control makes the call after the restart.
"""

import os
import signal
from pathlib import Path

from support import BINARY, IS_CONTROL, run_reproduction, start_old_cluster, wait_until

from audit.builds import compile_module


def reproduce():
    source_path = Path(__file__).parent / "components" / "debiting_router.rs"
    module = compile_module(Path(os.environ["VATWORK_0_3_BINARY"]), source_path, "")
    cluster = start_old_cluster("VATWORK_0_3_BINARY")
    for name in ("payer", "payee"):
        cluster.deploy_component(name, module)
    cluster.call_method("payee", "credit", amount=2**64 - 1)
    cluster.query_json("suspend", "payee")
    session = cluster.send_http(1, "/v1/sessions", {"component": "payer"})[1]["session"]
    payer, payee = (
        cluster.send_http(1, f"/v1/sessions/{session}/import/{name}")[1]["result"] for name in ("payer", "payee")
    )

    def send_payment(timeout_s):
        path = f"/v1/sessions/{session}/references/{payer['$ref']}/call/pay"
        return cluster.send_http(1, path, {"amount": 100, "payee": payee}, key="invoice-17", timeout_s=timeout_s)

    if not IS_CONTROL:
        assert wait_until(lambda: send_payment(1) and cluster.call_method("payer", "get_debited"), 60)
    cluster.stop_node(1, signal.SIGTERM)
    cluster.inner.binary = BINARY
    cluster.start_node(1)
    assert cluster.wait_until_healthy(60), "the current binary did not start"
    cluster.query_json("resume", "payee")
    status, body = send_payment(60)
    debited = cluster.call_method("payer", "get_debited")
    assert status == 422 and debited == 100, f"{status=} {body=} {debited=}"
    return not body["error"]["outcome_unknown"], f"the call returned {body=}, and left {debited=}"


run_reproduction(reproduce)
