# test: fail
# known issue: Lost data and wrong answers
# trigger: A keyed send to a promise is repeated, and becomes a dead letter
# effect: `--redeliver-all` runs it a second time.
# avoid: Discard such letters.
"""A keyed one-way message runs at most once, also after `dead-letters --redeliver-all`.

Two HTTP sessions of one client send the same keyed message to an unresolved promise of the ledger. The repeat becomes a
dead letter without its key. With `--resolved` the promise is resolved first: the repeat gets 409, and still becomes a
dead letter. The control sends both to the ledger's root.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    module, cluster = build_module(), Cluster()
    cluster.deploy_component("ledger", module)
    statuses = []
    for _ in range(2):
        session, root = cluster.open_http_session("ledger")
        promise = cluster.send_http(f"{root}/call/list_lookups")[1]["result"][0]["$ref"]
        if "--resolved" in sys.argv:
            cluster.call_method("ledger", "finish_lookups")
        path = (root if IS_CONTROL else f"{session}/references/{promise}") + "/send/record_event"
        statuses.append(cluster.send_http(path, {"event": "payment"}, key="invoice-17")[0])
    cluster.call_method("ledger", "finish_lookups")
    time.sleep(1)
    assert cluster.get_events("ledger") == ["payment"]
    letters = cluster.list_dead_letters("ledger", "c1.0.0")
    exit_codes = [
        cluster.run_command("dead-letters", name, "--redeliver-all").exit_code for name in ("ledger", "c1.0.0")
    ]
    time.sleep(1)
    events = cluster.get_events("ledger")
    return events != ["payment"], f"{statuses=} {letters=} {exit_codes=} {events=}"


run_reproduction(reproduce)
