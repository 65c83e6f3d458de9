# test: pass
# test: pass --python
"""A keyed call that `vatwork call` repeats with the same token, and without `--session`, must run once.

The first attempt uses HTTP, or with `--python` a session without a key. In the control it uses the command line too.
"""

import sys

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction


def reproduce():
    cluster = Cluster(1)
    cluster.deploy_component("counter", COUNTER_V1)
    command = ("call", "counter", "increment", '{"amount": 5}', "--idempotency-key", "invoice-17")
    if IS_CONTROL:
        cluster.query_json(*command)
    elif "--python" in sys.argv:
        counter = cluster.connect_client().open_session().import_name("counter")
        counter.call_with_key("invoice-17", "increment", amount=5)
    else:
        cluster.send_http(1, "/v1/components/counter/call/increment", {"amount": 5}, key="invoice-17", timeout_s=60)
    assert cluster.call_method("counter", "get") == 5, "the first attempt did not run"
    repeat = cluster.run_command(*command)
    total = cluster.call_method("counter", "get")
    return total != 5, f"one idempotency key left {total=}, expected=5: {repeat=}"


run_reproduction(reproduce)
