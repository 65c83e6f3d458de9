# test: pass
# test: pass --fetch
"""After `replace-shards`, a keyed call that ran on a lost component must not read as having had no effect.

The call completes long before the loss, so the replacement keeps its key. `vatwork call --idempotency-key` then repeats
it. With --fetch it is an HTTP call, whose result is fetched. In the control the component is terminated instead of lost.
"""

import json
import sys
import time

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until

IS_FETCH = "--fetch" in sys.argv
LOST_SHARD, INTACT_SHARD = 1, 2
CALL_COMMAND = ("call", "teller", "record_entry", '{"entry": "payment"}', "--idempotency-key", "invoice-17", "--json")


def lose_shard(cluster):
    shard = cluster.get_status()["shards"][LOST_SHARD]
    survivor, *lost_nodes = sorted(shard["replicas"], key=lambda node: node == shard["leader"])
    cluster.stop_nodes([survivor])
    cluster.call_method("teller", "send_entries", target=create_root_reference("ledger"), entries=["lost"], exits=False)
    assert wait_until(lambda: "lost" in cluster.call_method("ledger", "get_log"), 20)
    cluster.stop_nodes(lost_nodes)
    cluster.start_node(survivor)
    cluster.recover_cluster(lost_nodes)
    assert wait_until(lambda: "replace-shards" in cluster.run_command("cluster", "status").stdout, 30)
    cluster.query_json("cluster", "replace-shards", LOST_SHARD, "--accept-data-loss")
    assert wait_until(lambda: cluster.run_command("cluster", "status").returncode == 0, 30)


def run_scenario():
    module, _ = build_agent()
    cluster = Cluster(node_count=6, shard_count=2)
    cluster.query_json("deploy", "ledger", module, "--shard", INTACT_SHARD)
    cluster.query_json("deploy", "teller", module, "--shard", LOST_SHARD)
    if IS_FETCH:
        assert (
            cluster.send_http("/v1/components/teller/call/record_entry", {"entry": "payment"}, "invoice-17")[0] == 200
        )
    else:
        assert cluster.run_command(*CALL_COMMAND).returncode == 0
    time.sleep(3)
    if IS_CONTROL:
        cluster.query_json("terminate", "teller")
    else:
        lose_shard(cluster)
    if IS_FETCH:
        body = cluster.send_http("/v1/components/teller/results/invoice-17", method="GET")[1]
    else:
        body = json.loads(cluster.run_command(*CALL_COMMAND).stdout)
    is_denied = isinstance(body, dict) and "error" in body and not body["error"]["outcome_unknown"]
    return not is_denied, f"the call ran, and its key got {body=}"


run_reproduction(run_scenario)
