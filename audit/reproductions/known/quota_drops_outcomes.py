# test: pass
"""Accepted calls' results exceed twice `client_quota_mib`. Each call must commit, and keep its outcome."""

import contextlib

from support import IS_CONTROL, Cluster, build_module, run_reproduction
from vatwork import errors


def reproduce():
    module, cluster = build_module("party"), Cluster(node_flags=[] if IS_CONTROL else ["--client-quota-mib", "4"])
    cluster.deploy_component("party", module)
    party = cluster.connect_client().open_session().import_name("party")
    token = cluster.run_command("token", "create", "reader", "--root", "party").stdout.strip()
    cluster.query_json("suspend", "party")
    calls = {}
    for number in range(100):
        with contextlib.suppress(errors.RefusedError):
            call = party.start_call("append_number", number=number, work_bytes=0, result_bytes=500_000)
            call.wait_for_ack()
            calls[number] = call
    cluster.query_json("resume", "party")
    for number, call in calls.items():
        try:
            call.wait_for_result()
        except errors.RejectionError as rejection:
            return True, f"call {number=} got {rejection=}"
    committed = set(cluster.send_http(1, "/v1/components/party/call/list_numbers", token=token)[1]["result"])
    assert committed, "no call committed"
    return committed != set(calls), f"{len(committed)} of {len(calls)} accepted calls have committed"


run_reproduction(reproduce)
