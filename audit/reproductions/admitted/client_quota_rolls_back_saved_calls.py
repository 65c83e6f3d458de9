# test: fail
# known issue: Lost data and wrong answers
# trigger: A client's results reach `client_quota_mib`
# effect: Acknowledged calls are rolled back, and nothing lists them.
# avoid: Await each result.
"""After `wait_for_ack`, a call is delivered even if its process exits.

A process submits 40 payments with receipts of 100 KB to a suspended ledger, waits for each acknowledgement and exits.
The ledger is then resumed. The nodes have `client_quota_mib=1`, or in the control the default.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction
from vatwork import Client

CALL_COUNT = 40


def reproduce():
    module, cluster = build_module(), Cluster(node_flags=[] if IS_CONTROL else ["--client-quota-mib", "1"])
    cluster.deploy_component("ledger", module)
    cluster.query_json("suspend", "ledger")
    with Client(cluster.config_path) as client:
        ledger = client.open_session(shard=1).import_name("ledger")
        for index in range(CALL_COUNT):
            ledger.start_call("record_with_receipt", event=str(index), receipt_bytes=100_000).wait_for_ack()
        ledger.start_call("record_event", event="last").wait_for_ack()
    cluster.query_json("resume", "ledger")
    time.sleep(3)
    token = cluster.run_command("token", "create", "reader", "--root", "ledger").stdout.strip()
    events = cluster.send_http("components/ledger/call/get_events", token=token)[1]["result"]
    letters, problems = cluster.list_dead_letters("ledger", "c1.0.0"), cluster.query_json("list", "--problems")
    return len(events) != CALL_COUNT + 1, f"of {CALL_COUNT + 1} acknowledged calls, {events=} {letters=} {problems=}"


run_reproduction(reproduce)
