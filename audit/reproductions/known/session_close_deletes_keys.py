# test: pass
"""A timeout leaves a keyed session's `with` block. The repeated keyed call must not run again.

The control does not close the session.
"""

import contextlib

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction
from vatwork import Client, errors


def pay_invoice(cluster, timeout_s):
    with Client(cluster.config_path, timeout_s=timeout_s) as client:
        session = client.open_session(key="payments", idle_timeout_s=86_400)
        with contextlib.nullcontext() if IS_CONTROL else session:
            session.import_name("counter").call_with_key("invoice-17", "increment", amount=5)


def reproduce():
    cluster = Cluster()
    cluster.deploy_component("counter", COUNTER_V1)
    cluster.query_json("suspend", "counter")
    with contextlib.suppress(errors.ResultTimeoutError):
        pay_invoice(cluster, 2)
    cluster.query_json("resume", "counter")
    with contextlib.suppress(errors.RefusedError):
        pay_invoice(cluster, 30)
    total = cluster.call_method("counter", "get")
    return total != 5, f"total={total} after one invoice of 5 under one idempotency key"


run_reproduction(reproduce)
