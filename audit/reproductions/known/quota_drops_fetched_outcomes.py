# test: pass
"""Numbered calls commit while their results exceed twice `client_quota_mib`. A fetch of each must get its outcome."""

import time

import cbor2
from support import IS_CONTROL, Cluster, RawStream, build_module, run_reproduction

CALL_COUNT = 24


def reproduce():
    module, cluster = build_module("party"), Cluster(1, node_flags=[] if IS_CONTROL else ["--client-quota-mib", "4"])
    cluster.deploy_component("party", module)
    stream = RawStream(cluster, 1)
    opened = stream.perform_request(open_session={"shard": 1, "key": "raw", "idle_timeout_s": 600, "process": 7})

    def create_request(**operation):
        return {"session": {"session": opened.session_opened.session, "process": 7, **operation}}

    party = stream.perform_request(**create_request(import_name="party")).imported
    arguments = {"body": cbor2.dumps({"number": 0, "work_bytes": 0, "result_bytes": 500_000})}
    call = {"target": party, "method": "append_number", "arguments": arguments}
    command_ids = [{"sequence": sequence} for sequence in range(1, CALL_COUNT + 1)]
    cluster.query_json("suspend", "party")
    request_ids = stream.send_requests(
        *(create_request(submit={"id": command_id, "call": call}) for command_id in command_ids)
    )
    while cluster.query_json("list")[0]["queued_event_count"] < CALL_COUNT:
        time.sleep(0.1)
    cluster.query_json("resume", "party")
    assert all(stream.wait_for_response(request_id).HasField("fulfilled") for request_id in request_ids)
    responses = (stream.perform_request(**create_request(fetch=command_id)) for command_id in command_ids)
    dropped_count = sum(not response.HasField("fulfilled") for response in responses)
    return dropped_count, f"{dropped_count} of {CALL_COUNT} fetches got no outcome"


run_reproduction(reproduce)
