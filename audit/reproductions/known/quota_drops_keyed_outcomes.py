# test: pass
"""Keyed calls' results exceed twice `client_quota_mib`. Each call that commits, and its repeat, must get its result."""

import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, Cluster, build_module, run_reproduction
from vatwork import errors

CALL_COUNT = 40


def reproduce():
    module, cluster = build_module("party"), Cluster(node_flags=[] if IS_CONTROL else ["--client-quota-mib", "4"])
    cluster.deploy_component("party", module)
    party = cluster.connect_client().open_session().import_name("party")

    def has_outcome(number):
        try:
            party.call_with_key(str(number), "append_number", number=number, work_bytes=0, result_bytes=500_000)
        except errors.FailedError as error:
            assert not error.is_outcome_unknown
            return False
        return True

    token = cluster.run_command("token", "create", "reader", "--root", "party").stdout.strip()
    cluster.query_json("suspend", "party")
    with ThreadPoolExecutor(CALL_COUNT) as executor:
        calls = [executor.submit(has_outcome, number) for number in range(CALL_COUNT)]
        while cluster.query_json("list")[0]["queued_event_count"] < CALL_COUNT:
            time.sleep(0.1)
        cluster.query_json("resume", "party")
        answered = [number for number, call in enumerate(calls) if call.result()]
    repeated = [number for number in range(CALL_COUNT) if has_outcome(number)]
    committed = sorted(cluster.send_http(1, "/v1/components/party/call/list_numbers", token=token)[1]["result"])
    return not committed or not committed == answered == repeated, f"{committed=}, {answered=}, {repeated=}"


run_reproduction(reproduce)
