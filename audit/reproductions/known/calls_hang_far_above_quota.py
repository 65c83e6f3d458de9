# test: pass
# test: pass --remote
"""Above the client's quota, new commands must fail with `Invalid`, and stored keys and releases must work.

The trigger is 40 saved keyed calls whose outcomes total five times `client_quota_mib`. The control's total 1.5 times.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until
from vatwork import Client, errors

CALL_COUNT, RESULT_BYTES, TIMEOUT_S = 40, 150_000 if IS_CONTROL else 500_000, 5


def reproduce():
    shard = 2 if "--remote" in sys.argv else 1
    module, cluster = build_module("party"), Cluster(shard_count=shard, node_flags=["--client-quota-mib", "4"])
    cluster.deploy_component("party", module, shard=shard)
    cluster.deploy_component("other", module)
    session = Client(cluster.config_path, timeout_s=TIMEOUT_S).open_session(shard=1)
    party, other = session.import_name("party"), session.import_name("other")

    def call_with_key(number):
        party.call_with_key(str(number), "append_number", number=number, work_bytes=0, result_bytes=RESULT_BYTES)

    def describe_outcome(operation):
        try:
            operation()
        except errors.VatworkError as error:
            return type(error).__name__
        return "ok"

    cluster.query_json("suspend", "party")
    with ThreadPoolExecutor(CALL_COUNT) as executor:
        for number in range(CALL_COUNT):
            executor.submit(call_with_key, number)
        while max(row["queued_event_count"] for row in cluster.query_json("list")) < CALL_COUNT:
            time.sleep(0.1)
        cluster.query_json("resume", "party")
    # A call can time out before it has run.
    assert wait_until(lambda: not any(row["queued_event_count"] for row in cluster.query_json("list")), 120)
    assert describe_outcome(lambda: call_with_key(0)) == "ok", "the first key is not stored"
    outcomes = {
        "new_call": describe_outcome(lambda: party.call("list_numbers")),
        "stored_key": describe_outcome(lambda: call_with_key(0)),
        "release": describe_outcome(lambda: session.release_references(other)),
        "http_status": cluster.send_http(1, "/v1/components/other/call/list_numbers", {}, timeout_s=TIMEOUT_S)[0],
        "close": describe_outcome(session.close),
    }
    expected = {"new_call": "InvalidRequestError", "stored_key": "ok", "release": "ok", "http_status": 400}
    return outcomes != {**expected, "close": "ok"}, f"{outcomes=}"


run_reproduction(reproduce)
