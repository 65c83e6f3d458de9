# test: fail
# known issue: Security
# trigger: A token's request executes just after its revocation
# effect: An expiring operator token can create a permanent one, and a viewer can read unredacted arguments.
# avoid: Review `token list` and the audit log after a revocation.
"""A viewer without `--read-state` that polls the audit log gets its arguments unredacted as the token is revoked.

Links between nodes have a delay of 20 ms. Up to 12 tokens poll in turn, each at one node.
The control revokes none of them.
"""

import contextlib
import json
import time

import grpc
from harness import IS_CONTROL, Cluster, build_release, list_audit_records, open_raw_stream, run_reproduction

from audit.verdict import wait_until

SECRET = "signing-key-5f2c"
ATTEMPT_COUNT = 12
POLL_INTERVAL_S, LINK_DELAY_S = 0.005, 0.02


def reproduce():
    cluster = Cluster(3, has_proxy=True)
    cluster.set_link_delay(LINK_DELAY_S)
    cluster.query_json("deploy", "first", build_release(1))
    cluster.query_json("upgrade", "first", build_release(2), json.dumps({"signing_key": SECRET}))
    records = wait_until(lambda: [record for record in list_audit_records(cluster) if SECRET in record["action"]], 10)
    request = {"control_json": json.dumps({"list_audit_records": {"after": records[0]["sequence"] - 1, "limit": 1}})}
    leader = cluster.get_shard_status(0)["leader"]
    for attempt in range(1, ATTEMPT_COUNT + 1):
        token = cluster.query_json("token", "create", f"viewer-{attempt}", "--viewer")
        node = attempt % 3 + 1
        stream = open_raw_stream(cluster, token["token"], node)
        assert "arguments=(hidden)" in stream.perform_request(**request).control_json
        command = cluster.start_command("token", *(("list",) if IS_CONTROL else ("revoke", token["id"])))
        while command.poll() is None:
            last_id = stream.send_requests(request)[-1]
            time.sleep(POLL_INTERVAL_S)
        with contextlib.suppress(grpc.RpcError):
            stream.wait_for_response(last_id)
        texts = [response.control_json for response in stream.responses.values() if SECRET in response.control_json]
        if texts:
            return (
                True,
                f"in attempt={attempt} at node={node}, with leader={leader}, the viewer got response={texts[0]}",
            )
    return False, f"attempt_count={ATTEMPT_COUNT} revealed no arguments"


run_reproduction(reproduce)
