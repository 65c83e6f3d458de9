# test: fail
# known issue: Lost data and wrong answers
# trigger: A message follows more than 64 promises, without a cycle
# effect: It becomes a dead letter.
# avoid: Redeliver it, and keep chains shorter.
"""A saved message to the first of 66 promises, which form no cycle, must be delivered. The control has 60."""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    module, cluster = build_module("ledger"), Cluster(1)
    cluster.deploy_component("ledger", module)
    cluster.call_method("ledger", "send_through_chain", length=60 if IS_CONTROL else 66)
    cluster.call_method("ledger", "resolve_chain")
    time.sleep(1)
    events = cluster.get_events("ledger")
    return events != ["payment"], f"{events=} letters={cluster.list_dead_letters('ledger', 'c1.0.0')}"


run_reproduction(reproduce)
