# test: pass
"""A method must be admitted again once it no longer feeds the queue that overdrew its component's credit.

HTTP sends make `relay` feed a suspended component until they get 429. `relay` then gets a healthy target, and a client
retries a small send once a second. With --control the client first waits for 8 s.
"""

import json
import time

from harness import IS_CONTROL, Cluster, build_module, exit_with_verdict

RETRY_COUNT = 30


def run_scenario():
    module = build_module("relay.rs")
    with Cluster(3, 2) as cluster:
        for name, shard in (("relay", 1), ("archive", 2), ("standby", 2)):
            cluster.run_json("deploy", name, module, "--shard", shard)

        def set_target(name):
            cluster.run_json("call", "relay", "set_target", json.dumps({"target": {"$ref": f"root:{name}"}}))

        def send_document(byte_count):
            path = "/v1/components/relay/send/forward_document"
            return cluster.send_http("POST", path, {"byte_count": byte_count})[0]

        set_target("archive")
        cluster.run_json("suspend", "archive")
        assert any(send_document(500_000) == 429 for _ in range(60)), "no send was refused"
        set_target("standby")
        time.sleep(8 if IS_CONTROL else 0)
        statuses = []
        while len(statuses) < RETRY_COUNT and 200 not in statuses:
            statuses.append(send_document(1))
            time.sleep(1)
        print(cluster.run_command("list").stdout)
        return 200 not in statuses, f"statuses={statuses}"


exit_with_verdict(run_scenario)
