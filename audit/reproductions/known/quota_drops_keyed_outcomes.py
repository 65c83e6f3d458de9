"""Keyed calls whose results exceed twice `client_quota_mib` are made at once. Each that ran must keep its outcome.

A call can be refused instead, and then it must not run.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, Cluster, build_module, run_reproduction
from vatwork import errors

CALL_COUNT = 40


def reproduce():
    module, cluster = build_module("party"), Cluster(node_flags=[] if IS_CONTROL else ["--client-quota-mib", "4"])
    cluster.deploy_component("party", module)
    party = cluster.connect_client().open_session().import_name("party")
    token = cluster.run_command("token", "create", "reader", "--root", "party").stdout.strip()

    def classify_call(number):
        try:
            party.call_with_key(str(number), "append_number", number=number, work_bytes=0, result_bytes=500_000)
        except errors.ResolverDroppedError:
            return "dropped"
        except (errors.OverloadedError, errors.RefusedError):
            return "refused"
        return "fulfilled"

    cluster.query_json("suspend", "party")
    with ThreadPoolExecutor(CALL_COUNT) as executor:
        calls = [executor.submit(classify_call, number) for number in range(CALL_COUNT)]
        # A call that the client keeps resending is neither queued nor done.
        deadline = time.monotonic() + 10
        while cluster.query_json("list")[0]["queued_event_count"] + sum(call.done() for call in calls) < CALL_COUNT:
            if time.monotonic() > deadline:
                break
            time.sleep(0.1)
        cluster.query_json("resume", "party")
        results = [call.result() for call in calls]
    committed = sorted(cluster.send_http(1, "/v1/components/party/call/list_numbers", token=token)[1]["result"])
    assert committed, "no call ran"
    if results != ["fulfilled" if number in committed else "refused" for number in range(CALL_COUNT)]:
        return True, f"committed={committed} differs from results={results}"
    dropped_count = sum(classify_call(number) != "fulfilled" for number in committed)
    return dropped_count, f"{dropped_count} of {len(committed)} repeats got no outcome"


run_reproduction(reproduce)
