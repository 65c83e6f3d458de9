# test: pass
"""Keyed calls commit while their results exceed twice `client_quota_mib`. A repeat of each must get its outcome."""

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
        except errors.ResolverDroppedError:
            return False
        return True

    cluster.query_json("suspend", "party")
    with ThreadPoolExecutor(CALL_COUNT) as executor:
        calls = [executor.submit(has_outcome, number) for number in range(CALL_COUNT)]
        while cluster.query_json("list")[0]["queued_event_count"] < CALL_COUNT:
            time.sleep(0.1)
        cluster.query_json("resume", "party")
        assert all(call.result() for call in calls), "a waiting call got no outcome"
    dropped_count = sum(not has_outcome(number) for number in range(CALL_COUNT))
    return dropped_count, f"{dropped_count} of {CALL_COUNT} repeats got ResolverDropped"


run_reproduction(reproduce)
