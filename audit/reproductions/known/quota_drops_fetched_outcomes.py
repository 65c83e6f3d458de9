# test: pass
"""Numbered calls' results exceed twice `client_quota_mib`. A fetch of each call that commits must get its result."""

import time

import cbor2
from support import IS_CONTROL, Cluster, RawStream, build_module, run_reproduction

CALL_COUNT = 24


def reproduce():
    module, cluster = build_module("party"), Cluster(1, node_flags=[] if IS_CONTROL else ["--client-quota-mib", "4"])
    cluster.deploy_component("party", module)
    token = cluster.run_command("token", "create", "reader", "--root", "party").stdout.strip()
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
    answered_count = sum(stream.wait_for_response(request_id).HasField("fulfilled") for request_id in request_ids)
    responses = (stream.perform_request(**create_request(fetch=command_id)) for command_id in command_ids)
    fetched_count = sum(response.HasField("fulfilled") for response in responses)
    committed_count = len(cluster.send_http(1, "/v1/components/party/call/list_numbers", token=token)[1]["result"])
    has_bug = not 0 < committed_count == answered_count == fetched_count
    return has_bug, f"{committed_count=}, {answered_count=}, {fetched_count=}"


run_reproduction(reproduce)
