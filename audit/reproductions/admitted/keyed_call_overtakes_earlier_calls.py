# test: fail
# known issue: Lost data and wrong answers
# trigger: A session makes keyed calls without awaiting them, across a failover, a refusal or a new deployment
# effect: They overtake, or fall behind, its other calls, and run after a refused one.
# avoid: Await each keyed call, and the calls before it.
"""One thread's calls through one default session must reach one component in order.

The thread makes a call each millisecond without waiting, and every second call has a key. The ledger's leader is killed
and restarted up to 10 times. With `--all-keyed` every call has a key. With `--blocking` every 20th has one, and the thread
waits for it, as `call_with_key` does by default. The control makes the calls without keys.
"""

import itertools
import sys
import threading
import time

from support import IS_CONTROL, Cluster, build_module, complete_request, run_reproduction
from vatwork import errors

IS_BLOCKING = "--blocking" in sys.argv
CALL_COUNT = 20_000
KEY_INTERVAL = 1 if "--all-keyed" in sys.argv else 20 if IS_BLOCKING else 2


def restart_leaders(cluster, is_finished):
    for _ in range(10):
        if is_finished.wait(1):
            return
        leader = cluster.get_shard_status(1)["leader"]
        cluster.stop_node(leader)
        time.sleep(0.5)
        cluster.start_node(leader)
        cluster.wait_until_healthy(30)


def reproduce():
    module, cluster, is_finished = build_module(), Cluster(), threading.Event()
    cluster.deploy_component("ledger", module)
    faults = threading.Thread(target=restart_leaders, args=(cluster, is_finished))
    with cluster.connect_client() if IS_BLOCKING else cluster.connect_nonblocking_client() as client:
        ledger = complete_request(complete_request(client.open_session, shard=1).import_name, "ledger")
        faults.start()
        calls = []
        try:
            for index in range(CALL_COUNT):
                has_key = not IS_CONTROL and index % KEY_INTERVAL == 0
                arguments = {"event": f"{index}{'k' * has_key}"}
                try:
                    if has_key:
                        ledger.call_with_key(f"invoice-{index}", "record_event", **arguments)
                    else:
                        calls.append(ledger.start_call("record_event", **arguments))
                except errors.ResultTimeoutError as error:
                    calls.append(error.pending)
                time.sleep(0.001)
        finally:
            is_finished.set()
            faults.join()
        for call in calls:
            call.wait_for_result(120)
    events = cluster.get_events("ledger")
    numbers = [int(event.rstrip("k")) for event in events]
    assert sorted(numbers) == list(range(CALL_COUNT)), "a call is missing or ran twice"
    indices = [index for index, (left, right) in enumerate(itertools.pairwise(numbers)) if left > right]
    excerpt = events[max(indices[0] - 3, 0) : indices[0] + 4] if indices else None
    return indices, f"inversion_count={len(indices)} of {CALL_COUNT} calls, k marks a key: {excerpt=}"


run_reproduction(reproduce)
