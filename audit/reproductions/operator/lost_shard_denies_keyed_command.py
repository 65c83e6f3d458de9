# test: pass
# test: pass --fetch
"""A keyed call that ran must not read as having no effect while its shard waits for `replace-shards`.

The call runs in a shard that then loses its majority. After `cluster recover`, `vatwork call --idempotency-key` repeats it.
With --fetch it is an HTTP call, whose result is fetched at each node. In the control the survivor lacks no commit.
"""

import json
import sys
import time

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until

IS_FETCH = "--fetch" in sys.argv
# The command's session is in shard 1, which shares its nodes with the control group.
LOST_SHARD, INTACT_SHARD = (2, 1) if IS_FETCH else (1, 2)
HTTP_REQUEST = ("/v1/components/teller/call/record_entry", {"entry": "payment"}, "invoice-17")
CALL_COMMAND = ("call", "teller", "record_entry", '{"entry": "payment"}', "--idempotency-key", "invoice-17", "--json")


def run_scenario():
    module, _ = build_agent()
    cluster = Cluster(node_count=6, shard_count=2)
    cluster.query_json("deploy", "ledger", module, "--shard", INTACT_SHARD)
    cluster.query_json("deploy", "teller", module, "--shard", LOST_SHARD)
    shards = cluster.get_status()["shards"]
    shard = shards[LOST_SHARD]
    assert set(shards[INTACT_SHARD]["replicas"]).isdisjoint(shard["replicas"])
    survivor, *lost_nodes = sorted(shard["replicas"], key=lambda node: node == shard["leader"])
    arguments = {"target": create_root_reference("ledger"), "entries": ["payment"], "exits": False}
    if not IS_CONTROL:
        cluster.stop_nodes([survivor])
    if IS_FETCH:
        assert cluster.send_http(*HTTP_REQUEST, node=lost_nodes[0])[0] == 200
    else:
        assert cluster.run_command(*CALL_COMMAND).returncode == 0
    cluster.call_method("teller", "send_entries", **arguments)
    assert wait_until(lambda: cluster.call_method("ledger", "get_log") == ["payment"], 20)
    time.sleep(2)
    cluster.stop_nodes(lost_nodes)
    if not IS_CONTROL:
        cluster.start_node(survivor)
    cluster.recover_cluster(lost_nodes)
    if not IS_CONTROL:
        assert wait_until(lambda: "replace-shards" in cluster.run_command("cluster", "status").stdout, 30)

    if IS_FETCH:
        path = "/v1/components/teller/results/invoice-17"
        bodies = [cluster.send_http(path, None, None, node=node, method="GET")[1] for node in cluster.processes]
    else:
        bodies = [json.loads(cluster.run_command(*CALL_COMMAND).stdout)]
    errors = [body["error"] for body in bodies if isinstance(body, dict) and "error" in body]
    denials = [error for error in errors if not error["outcome_unknown"]]
    return not denials, f"the call ran, and {len(denials)} of {len(bodies)} answers report no effect: {denials[:1]}"


run_reproduction(run_scenario)
