# test: pass
"""The repeat of a keyed call that ran must not get a definite failure while its shard waits for `replace-shards`.

The call runs in a shard that then loses its majority. After `cluster recover` it is repeated over HTTP at each node.
In the control the survivor lacks no commit, so the shard serves.
"""

import time

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until

from audit.cluster import SMALL_CONTROL_GROUP

LOST_SHARD, INTACT_SHARD = 2, 1
HTTP_REQUEST = ("/v1/components/teller/call/record_entry", {"entry": "payment"}, "invoice-17")


def run_scenario():
    module, _ = build_agent()
    cluster = Cluster(node_count=6, node_flags=SMALL_CONTROL_GROUP, shard_count=2)
    cluster.query_json("deploy", "ledger", module, "--shard", INTACT_SHARD)
    cluster.query_json("deploy", "teller", module, "--shard", LOST_SHARD)
    *other_shards, shard = cluster.get_status()["shards"]
    assert all(set(other["replicas"]).isdisjoint(shard["replicas"]) for other in other_shards)
    survivor, *lost_nodes = sorted(shard["replicas"], key=lambda node: node == shard["leader"])
    arguments = {"target": create_root_reference("ledger"), "entries": ["payment"], "exits": False}
    if not IS_CONTROL:
        cluster.stop_nodes([survivor])
    assert cluster.send_http(*HTTP_REQUEST, node=lost_nodes[0])[0] == 200
    cluster.call_method("teller", "send_entries", **arguments)
    assert wait_until(lambda: cluster.call_method("ledger", "get_log") == ["payment"], 20)
    time.sleep(2)
    cluster.stop_nodes(lost_nodes)
    if not IS_CONTROL:
        cluster.start_node(survivor)
    cluster.recover_cluster(lost_nodes)
    if not IS_CONTROL:
        assert wait_until(lambda: "replace-shards" in cluster.run_command("cluster", "status").stdout, 30)

    bodies = {f"node={node}": cluster.send_http(*HTTP_REQUEST, node=node)[1] for node in cluster.processes}
    print(*bodies.items(), sep="\n")
    denials = [name for name, body in bodies.items() if "error" in body and not body["error"]["outcome_unknown"]]
    return not denials, f"the call ran, and its repeat reports no effect through {denials}"


run_reproduction(run_scenario)
