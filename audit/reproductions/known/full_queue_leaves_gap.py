# test: pass
"""A Python session's pipelined call must not run after an earlier one whose refusal the application has not read.

The calls fill the queue of a suspended component. In the control they leave room for one more.
"""

import contextlib
import time

from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction
from vatwork import errors

QUEUE_CAPACITY = 16_384


def reproduce():
    cluster = Cluster(1)
    cluster.deploy_component("counter", COUNTER_V1)
    client = cluster.connect_client()
    session = client.open_session(shard=client.find_shard("counter"))
    counter = session.import_name("counter")
    cluster.query_json("suspend", "counter")
    for _ in range(QUEUE_CAPACITY // 256 - IS_CONTROL):
        [counter.start_call("increment", amount=1) for _ in range(256)][-1].wait_for_ack()
    excess_call = counter.start_call("increment", amount=1)
    time.sleep(1)
    cluster.query_json("resume", "counter")
    total = None
    while total is None:
        time.sleep(0.1)
        with contextlib.suppress(errors.OverloadedError):
            total = counter.call("get")
    try:
        excess_call.wait_for_result()
    except errors.OverloadedError as error:
        return True, f"a later call ran and read {total=}, although the earlier one got {error}"
    return False, "every call ran"


run_reproduction(reproduce)
