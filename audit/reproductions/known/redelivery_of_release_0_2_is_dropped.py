# test: pass requires=release-0.2
"""A failed handler that release 0.2 redelivered to a suspended component must be a dead letter after its termination.

The binary is upgraded between the redelivery and the termination. In the control the redelivery follows the upgrade.
"""

import os
import signal
import time
from pathlib import Path

import support
from support import BINARY, IS_CONTROL, Cluster, build_module, run_reproduction, wait_until

AMOUNT = 4711


def reproduce() -> tuple[bool, str]:
    module = build_module("failing_timer")
    support.BINARY = Path(os.environ["VATWORK_0_2_BINARY"])
    cluster = Cluster(3)
    cluster.deploy_component("escrow", module)
    cluster.call_method("escrow", "schedule_refund", amount=AMOUNT)
    assert wait_until(lambda: cluster.query_json("dead-letters", "escrow"), 20)
    cluster.query_json("suspend", "escrow")
    if not IS_CONTROL:
        cluster.query_json("dead-letters", "escrow", "--redeliver-all")
    for node in cluster.nodes:
        cluster.stop_node(node, signal.SIGTERM)
    cluster.inner.binary = support.BINARY = BINARY
    for node in cluster.nodes:
        cluster.start_node(node)
    assert cluster.wait_until_healthy(60)
    if IS_CONTROL:
        cluster.query_json("dead-letters", "escrow", "--redeliver-all")
    assert not cluster.query_json("dead-letters", "escrow")
    cluster.query_json("terminate", "escrow")
    time.sleep(3)
    letters = cluster.query_json("dead-letters", "escrow")
    details = [cluster.query_json("dead-letters", "escrow", "--show", letter["sequence"]) for letter in letters]
    contexts = [letter["arguments"] for letter in details]
    return len(contexts) != 1 or str(AMOUNT) not in str(contexts), f"the dead letters have {contexts=}"


run_reproduction(reproduce)
