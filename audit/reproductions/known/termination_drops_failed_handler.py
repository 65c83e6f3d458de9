# test: pass
# test: pass --held
"""A failed handler that is queued when its component terminates must become a dead letter, with its context.

It is queued because an operator has redelivered it to the suspended component or, with --held, because of
`#[must_complete]`. With --control it is neither, and stays a dead letter.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until

IS_HELD = "--held" in sys.argv and not IS_CONTROL
AMOUNT = 4711


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("failing_timer", "v2" if IS_HELD else ""), Cluster(3)
    cluster.deploy_component("escrow", module)
    cluster.call_method("escrow", "schedule_refund", amount=AMOUNT)
    command = "inspect" if IS_HELD else "dead-letters"
    assert wait_until(lambda: "cannot refund" in str(cluster.query_json(command, "escrow")), 20)
    if not IS_HELD and not IS_CONTROL:
        cluster.query_json("suspend", "escrow")
        cluster.query_json("dead-letters", "escrow", "--redeliver-all")
    assert len(cluster.query_json("dead-letters", "escrow")) == int(IS_CONTROL)
    cluster.stop_node(leader := cluster.get_shard_status(1)["leader"])
    cluster.start_node(leader)
    cluster.query_json("terminate", "escrow")
    time.sleep(3)
    letters = cluster.query_json("dead-letters", "escrow")
    details = [cluster.query_json("dead-letters", "escrow", "--show", letter["sequence"]) for letter in letters]
    contexts = [letter["arguments"] for letter in details]
    return len(contexts) != 1 or str(AMOUNT) not in str(contexts), f"the dead letters have {contexts=}"


run_reproduction(reproduce)
