# test: pass
# test: pass --trap
"""A method commits a debit, and its tail call fails. The caller must not be told that the request had no effect.

The payee lacks the method, or with `--trap` its credit overflows. In the control the payee accepts the credit.
"""

import sys

from support import COUNTER_V1, IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    module, cluster, is_trap = build_module("debiting_router"), Cluster(1), "--trap" in sys.argv
    cluster.deploy_component("payer", module)
    cluster.deploy_component("payee", module if is_trap or IS_CONTROL else COUNTER_V1)
    if is_trap and not IS_CONTROL:
        cluster.call_method("payee", "credit", amount=2**64 - 1)
    session = cluster.send_http(1, "/v1/sessions", {"component": "payer"})[1]["session"]
    payer, payee = (
        cluster.send_http(1, f"/v1/sessions/{session}/import/{name}")[1]["result"] for name in ("payer", "payee")
    )
    path = f"/v1/sessions/{session}/references/{payer['$ref']}/call/pay"
    status, body = cluster.send_http(1, path, {"amount": 100, "payee": payee})
    debited = cluster.call_method("payer", "get_debited")
    has_bug = status != 200 and not body["error"]["outcome_unknown"] and debited != 0
    return has_bug, f"the call returned {status=} and {body=}, and left {debited=}"


run_reproduction(reproduce)
