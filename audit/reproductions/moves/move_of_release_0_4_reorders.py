# test: fail requires=release-0.4
# test: fail requires=release-0.4 --stored
# known issue: Lost data and wrong answers
# trigger: Release 0.4 moved a component with a resolved promise inside an outcome, a queued message or a dead letter. Or
#   the promise is stored, and used in the first round trip after the upgrade
# effect: A message through it [arrives after later ones](journal/bugs/move-forgets-resolution.md#left-open).
# avoid: Watch such a promise again, and send from that handler.
"""A message through a promise whose resolution its sender has handled must precede the sender's next one.

The payer handles the resolution and moves under release 0.4, and the node restarts with this release. By default the
promise is inside the outcome of a stored one. With `--stored` it is stored itself, and the payment becomes due during the
restart. In the control this release moves the payer.
"""

import os
import signal
import sys
import time
from pathlib import Path

from support import IS_CONTROL, Cluster, build_module, known_support, refer_to, run_reproduction, wait_until

IS_STORED = "--stored" in sys.argv


def reproduce():
    binary, old_binary = known_support.BINARY, Path(os.environ["VATWORK_0_4_BINARY"])
    known_support.BINARY = binary if IS_CONTROL else old_binary
    module, cluster = build_module("payer", binary=old_binary), Cluster(1, shard_count=3, replica_count=1)
    call = cluster.call_method
    cluster.deploy_component("payer", module, 1)
    cluster.deploy_component("bank", module, 2)
    call("payer", "connect_bank", bank=refer_to("bank"), is_nested=not IS_STORED)
    assert wait_until(lambda: call("payer", "get_events") == ["resolved=true"], 10), "the promise did not resolve"
    cluster.query_json("move", "payer", "--shard", 3, "--max-pause", "5s")
    due_time_s = time.time() + 5
    if IS_STORED:
        call("payer", "schedule_payment", unix_time_us=int(due_time_s * 1e6))
    cluster.stop_node(1, signal.SIGTERM)
    assert not IS_STORED or time.time() < due_time_s, "the payment was due before the restart"
    time.sleep(max(0, due_time_s - time.time()))
    cluster.inner.binary = binary
    cluster.start_node(1)
    assert cluster.wait_until_healthy(60), "the node did not restart"
    if not IS_STORED:
        call("payer", "start_payment")
    assert wait_until(lambda: len(call("bank", "get_events")) == 2, 30), "the bank did not get both messages"
    events = call("bank", "get_events")
    return events != ["deposit", "withdraw"], f"{events=}"


run_reproduction(reproduce)
