# test: pass
"""An HTTP repeat that was sent while its key was stored must not run the call again.

The repeat is delayed for 7 s, as by a proxy, and the session has `idle_timeout_s=5` and stays in use. The target's shard
still has the key's row then. The control sends the optional `Vatwork-First-Attempt`.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    module, cluster = build_module(), Cluster()
    cluster.deploy_component("ledger", module)
    _, root = cluster.open_http_session("ledger", idle_timeout_s=5)
    headers = {"Vatwork-First-Attempt": str(time.time_ns() // 1_000_000)} if IS_CONTROL else {}

    def send_payment():
        return cluster.send_http(f"{root}/call/record_event", {"event": "payment"}, key="invoice-17", headers=headers)

    assert send_payment()[0] == 200
    for _ in range(14):
        time.sleep(0.5)
        assert cluster.send_http(f"{root}/call/get_price")[0] == 200
    response, events = send_payment(), cluster.get_events("ledger")
    return events != ["payment"], f"{response=} {events=}"


run_reproduction(reproduce)
