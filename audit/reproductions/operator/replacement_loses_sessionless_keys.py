# test: pass
"""A keyed HTTP call that ran must neither read as having had no effect nor run again after `replace-shards`.

The call is sessionless, and completes long before the loss, so the stale replica has its key. It is repeated before and
after its component's name is deployed again. In the control the component is terminated instead of lost.
"""

import time

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until

LOST_SHARD, INTACT_SHARD = 1, 2


def lose_shard(cluster):
    _, shard, _ = cluster.get_status()["shards"]
    survivor, *lost_nodes = sorted(shard["replicas"], key=lambda node: node == shard["leader"])
    cluster.stop_nodes([survivor])
    ledger = create_root_reference("ledger")
    cluster.call_method("teller", "send_entries", target=ledger, entries=["lost commit"], exits=False)
    assert wait_until(lambda: "lost commit" in cluster.call_method("ledger", "get_log"), 20)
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

    def deploy_teller(*flags):
        return cluster.query_json("deploy", "teller", module, "--shard", LOST_SHARD, *flags)["component"]

    def send_payment():
        return cluster.send_http("/v1/components/teller/call/record_entry", {"entry": "payment"}, key="invoice-17")

    first_teller = deploy_teller()
    results = [send_payment()]
    time.sleep(3)
    if IS_CONTROL:
        cluster.query_json("terminate", "teller")
    else:
        lose_shard(cluster)
    results.append(send_payment())
    deploy_teller("--replaces", first_teller)
    results.append(send_payment())
    time.sleep(1)
    is_denied = results[1][1].get("error", {}).get("outcome_unknown") is False
    has_run_again = "payment" in cluster.call_method("teller", "get_log")
    results.append(cluster.send_http("/v1/components/teller/results/invoice-17", method="GET"))
    has_outcome = results[-1] == results[0]
    return not is_denied and not has_run_again and has_outcome, f"{is_denied=} {has_run_again=} {results=}"


run_reproduction(run_scenario)
