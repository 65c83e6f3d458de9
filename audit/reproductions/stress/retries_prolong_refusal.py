# test: pass
"""A client's HTTP requests must proceed once its method no longer feeds the queue that took its component's credit.

HTTP sends make `relay` feed a suspended component, so they are held. Another client gives `relay` a healthy target, and
the first then makes a call. With --control the component is not suspended.
"""

import json

from harness import IS_CONTROL, Cluster, build_module, exit_with_verdict

TIMEOUT_S = 30


def run_scenario():
    module = build_module("relay.rs")
    with Cluster(3, 2) as cluster:
        for name, shard in (("relay", 1), ("archive", 2), ("standby", 2)):
            cluster.run_json("deploy", name, module, "--shard", shard)

        def set_target(name):
            cluster.run_json("call", "relay", "set_target", json.dumps({"target": {"$ref": f"root:{name}"}}))

        sender = cluster.run_command("token", "create", "sender", "--root", "relay").stdout.strip()
        set_target("archive")
        if not IS_CONTROL:
            cluster.run_json("suspend", "archive")
        for _ in range(60):
            path = "/v1/components/relay/send/forward_document"
            status, text = cluster.send_http("POST", path, {"byte_count": 500_000}, sender)
            assert status == 200, text
        queued_count = cluster.run_json("inspect", "relay")["summary"]["queued_event_count"]
        assert IS_CONTROL or queued_count > 0, "no send was held"
        set_target("standby")
        path = "/v1/components/relay/call/get_constant"
        status, _ = cluster.send_http("POST", path, token=sender, timeout_s=TIMEOUT_S)
        print(cluster.run_command("list").stdout)
        return status != 200, f"status={status} after queued_count={queued_count}"


exit_with_verdict(run_scenario)
