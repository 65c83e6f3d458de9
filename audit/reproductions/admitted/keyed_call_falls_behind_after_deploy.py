# test: pass
"""Without a fault, a keyed call must not run after the same thread's later call.

The name was deployed in shard 2 before it was in shard 1, so the node asks shard 2 for each key of a session with a key.
The thread makes 50 pairs of a keyed and an unkeyed call without waiting. In the control the name has no history.
"""

import itertools

from support import IS_CONTROL, Cluster, build_module, complete_request, run_reproduction
from vatwork import errors


def reproduce():
    module, cluster = build_module(), Cluster(shard_count=2)
    flags = []
    if not IS_CONTROL:
        flags = ["--replaces", cluster.deploy_component("ledger", module, 2)["component"]]
        cluster.query_json("terminate", "ledger")
    cluster.query_json("deploy", "ledger", module, "--shard", 1, *flags)
    with cluster.connect_nonblocking_client() as client:
        shard = complete_request(client.find_shard, "ledger")
        session = complete_request(client.open_session, shard=shard, key="payments")
        ledger, calls = complete_request(session.import_name, "ledger"), []
        for index in range(0, 100, 2):
            try:
                ledger.call_with_key(f"invoice-{index}", "record_event", event=f"{index}k")
            except errors.ResultTimeoutError as error:
                calls.append(error.pending)
            calls.append(ledger.start_call("record_event", event=str(index + 1)))
        for call in calls:
            call.wait_for_result(30)
    events = cluster.get_events("ledger")
    numbers = [int(event.rstrip("k")) for event in events]
    inversion_count = sum(left > right for left, right in itertools.pairwise(numbers))
    return inversion_count, f"{inversion_count=}, k marks a key: {events[:12]}"


run_reproduction(reproduce)
