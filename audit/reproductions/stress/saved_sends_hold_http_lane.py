# test: pass
"""Saved HTTP sends that exhaust a relay's credit must not hold another client's call, which sends nothing.

They are saved while the relay is suspended, and make it send 280 MB to a suspended component, or 14 MB in the control.
"""

import json

from harness import IS_CONTROL, Cluster, build_module, exit_with_verdict

MESSAGE_COUNT = 28 if IS_CONTROL else 560
BYTE_COUNT, TIMEOUT_S = 500_000, 30


def run_scenario():
    module = build_module("relay.rs")
    with Cluster(1, 1) as cluster:
        for name in ("relay", "archive"):
            cluster.run_json("deploy", name, module)
        sender = cluster.run_command("token", "create", "sender", "--root", "relay").stdout.strip()
        cluster.run_json("call", "relay", "set_target", json.dumps({"target": {"$ref": "root:archive"}}))
        for name in ("relay", "archive"):
            cluster.run_json("suspend", name)
        for _ in range(MESSAGE_COUNT):
            status, text = cluster.send_http(
                "POST", "/v1/components/relay/send/forward_document", {"byte_count": BYTE_COUNT}, sender
            )
            assert status in (200, 429), text
        cluster.run_json("resume", "relay")
        status, _ = cluster.send_http("POST", "/v1/components/relay/call/get_constant", timeout_s=TIMEOUT_S)
        print(cluster.run_command("list").stdout)
        assert not cluster.list_exited_nodes()
        return status != 200, f"the other client's HTTP call had status={status} with timeout_s={TIMEOUT_S}"


exit_with_verdict(run_scenario)
