# test: pass
"""Redelivering a dead letter that `replace-shards` made must deliver it, or keep its sender and target.

A saved one-way message is queued in a shard that is then lost and replaced. The control does not redeliver it.
"""

import json
import time

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until

from audit.cluster import SMALL_CONTROL_GROUP


def run_scenario():
    module, _ = build_agent()
    cluster = Cluster(node_count=6, node_flags=SMALL_CONTROL_GROUP, shard_count=2)
    ids = {
        name: cluster.query_json("deploy", name, module, "--shard", shard)["component"]
        for name, shard in (("payer", 1), ("payee", 2), ("other", 2))
    }
    cluster.query_json("suspend", "payee")
    cluster.call_method(
        "payer", "send_entries", target=create_root_reference("payee"), entries=["payment"], exits=False
    )
    time.sleep(2)
    *other_shards, shard = cluster.get_status()["shards"]
    assert all(set(other["replicas"]).isdisjoint(shard["replicas"]) for other in other_shards)
    survivor, *lost_nodes = sorted(shard["replicas"], key=lambda node: node == shard["leader"])
    cluster.stop_nodes([survivor])
    cluster.call_method(
        "other", "send_entries", target=create_root_reference("payer"), entries=["lost commit"], exits=False
    )
    assert wait_until(lambda: cluster.call_method("payer", "get_log"), 20)
    cluster.stop_nodes(lost_nodes)
    cluster.start_node(survivor)
    cluster.recover_cluster(lost_nodes)
    assert wait_until(lambda: "replace-shards" in cluster.run_command("cluster", "status").stdout, 30)
    cluster.query_json("cluster", "replace-shards", 2, "--accept-data-loss")

    def show_letter():
        (letter,) = cluster.query_json("dead-letters", "c2.0.0")
        return json.dumps(cluster.query_json("dead-letters", "c2.0.0", "--show", letter["sequence"]))

    print(show_letter())
    if not IS_CONTROL:
        print(cluster.run_command("dead-letters", "c2.0.0", "--redeliver-all"))
        time.sleep(2)
    letter = show_letter()
    return ids["payer"] in letter and ids[
        "payee"
    ] in letter, f"sender={ids['payer']} target={ids['payee']} letter={letter}"


run_reproduction(run_scenario)
