# test: pass
"""A dead letter of `replace-shards` whose recipient still runs must be redeliverable, as docs/cli.md says.

A one-way message to an intact component waits in the outbox of a shard that is then lost and replaced.
In the control the recipient's shard is never stopped, so the message arrives before the loss.
"""

import time

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until


def run_scenario():
    module, _ = build_agent()
    cluster = Cluster(node_count=9, shard_count=3)
    for name, shard in (("ledger", 1), ("payer", 2), ("payee", 3)):
        cluster.query_json("deploy", name, module, "--shard", shard)
    _, _, lost_shard, payee_shard = cluster.get_status()["shards"]
    assert set(lost_shard["replicas"]).isdisjoint(payee_shard["replicas"])
    path = "/v1/sessions/" + cluster.send_http("/v1/sessions", {"component": "payer"})[1]["session"]
    payer, payee = (cluster.send_http(f"{path}/import/{name}")[1]["result"] for name in ("payer", "payee"))
    if not IS_CONTROL:
        cluster.stop_nodes(payee_shard["replicas"])
    arguments = {"target": payee, "entries": ["payment"], "exits": False}
    assert cluster.send_http(f"{path}/references/{payer['$ref']}/call/send_entries", arguments)[0] == 200
    time.sleep(2)
    survivor, *lost_nodes = sorted(lost_shard["replicas"], key=lambda node: node == lost_shard["leader"])
    cluster.stop_nodes([survivor])
    ledger = create_root_reference("ledger")
    cluster.call_method("payer", "send_entries", target=ledger, entries=["lost commit"], exits=False)
    assert wait_until(lambda: cluster.call_method("ledger", "get_log"), 20)
    cluster.stop_nodes(lost_nodes)
    for node in {survivor, *payee_shard["replicas"]} - set(cluster.processes):
        cluster.start_node(node)
    cluster.recover_cluster(lost_nodes)
    assert wait_until(lambda: "replace-shards" in cluster.run_command("cluster", "status").stdout, 30)
    cluster.query_json("cluster", "replace-shards", 2, "--accept-data-loss")
    print(cluster.run_command("dead-letters", "c2.0.0").stdout)
    result = cluster.run_command("dead-letters", "c2.0.0", "--redeliver-all")
    log = wait_until(lambda: cluster.call_method("payee", "get_log"), 5)
    return log == ["payment"], f"the running payee has {log=}; --redeliver-all: {result.stdout} {result.stderr}"


run_reproduction(run_scenario)
