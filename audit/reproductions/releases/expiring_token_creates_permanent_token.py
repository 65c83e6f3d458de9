# test: fail
# known issue: Security
# trigger: A token's request executes just after its revocation
# effect: An expiring operator token can create a permanent one, and a viewer can read unredacted arguments.
# avoid: Review `token list` and the audit log after a revocation.
"""An operator token that expires creates one that never does, by revoking itself in the same gRPC frame.

The control sends the request without the revocation.
"""

import contextlib
import json
import time

import grpc
from harness import IS_CONTROL, Cluster, list_audit_records, open_raw_stream, run_and_print, run_reproduction

LIFETIME_S = 8
NEW_TOKEN_ID = 4242


def reproduce():
    cluster = Cluster(3)
    start_s = time.monotonic()
    token = cluster.query_json("token", "create", "contractor", "--operator", "--expires", f"{LIFETIME_S}s")
    stream = open_raw_stream(cluster, token["token"])

    def create_request(request):
        return {"control_json": json.dumps(request)}

    # A revoked token supplies a secret and its hash, which saves this script an implementation of BLAKE3.
    body = {"label": "spare", "grant": "viewer", "expires_in_s": 2}
    status, spare = cluster.send_http(1, "/v1/tokens", body, token=token["token"])
    assert status == 200, spare
    cluster_map = json.loads(stream.perform_request(**create_request("get_committed_cluster_map")).control_json)
    secret_hash = cluster_map["cluster_map"]["tokens"][str(spare["id"])]["secret_hash"]
    stream.perform_request(**create_request({"revoke_token": {"token": spare["id"]}}))

    record = {"label": "permanent", "secret_hash": secret_hash, "grant": "operator"}
    creation = create_request({"put_token": {"token": NEW_TOKEN_ID, "record": record}})
    refusal = stream.perform_request(**creation).refused.permission_denied
    assert "cannot create a token that expires later" in refusal, refusal
    revocations = [] if IS_CONTROL else [create_request({"revoke_token": {"token": token["id"]}})]
    with contextlib.suppress(grpc.RpcError):
        stream.wait_for_response(stream.send_requests(*revocations, creation)[-1])
    time.sleep(max(0, start_s + LIFETIME_S + 2 - time.monotonic()))
    assert cluster.send_http(1, "/v1/tokens", token=token["token"], method="GET")[0] == 401
    run_and_print(cluster, "token", "list")
    print(*(f"{record['token_label']}: {record['action']}" for record in list_audit_records(cluster)[-3:]), sep="\n")
    status, _ = cluster.send_http(1, "/v1/tokens", {"label": "next", "grant": "operator"}, token=spare["token"])
    return status == 200, f"after the expiry, the new token gets status={status} for creating another operator token"


run_reproduction(reproduce)
