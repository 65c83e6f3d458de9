# test: pass
# test: pass --cli
# test: pass --http
"""A keyed call to a component of an intact shard must not run again after `replace-shards` of its session's shard.

The call completes long before the loss, so the forced survivor's replica has its key. The application then repeats
it as docs/python.md describes. With `--http` the session is a keyed HTTP session, and
with `--cli` that of `vatwork call --idempotency-key`.
In the control the survivor lacks no commit, so the shard serves after `cluster recover` and is not replaced.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until
from vatwork import Client, errors

from audit.cluster import SMALL_CONTROL_GROUP

# A session with a key is in shard 1 by default.
LOST_SHARD, INTACT_SHARD = 1, 2


def pay_with_python(cluster):
    with Client(cluster.config_path) as client:
        session = client.open_session(key="payments", idle_timeout_s=86_400)
        try:
            return session.import_name("ledger").call_with_key("invoice-17", "record_entry", entry="payment")
        except errors.VatworkError as error:
            return repr(error)


def pay_with_http(cluster):
    status, body = cluster.send_http("/v1/sessions", {}, key="payments")
    if status >= 300:
        return status, body
    path = f"/v1/sessions/{body['session']}"
    ledger = cluster.send_http(f"{path}/import/ledger")[1]["result"]["$ref"]
    return cluster.send_http(f"{path}/references/{ledger}/call/record_entry", {"entry": "payment"}, key="invoice-17")


def pay_with_command(cluster):
    return cluster.run_command("call", "ledger", "record_entry", {"entry": "payment"}, "--idempotency-key", "17").stdout


def lose_shard(cluster):
    control_shard, shard, intact_shard = cluster.get_status()["shards"]
    assert control_shard["replicas"] == shard["replicas"]
    assert set(intact_shard["replicas"]).isdisjoint(shard["replicas"])
    survivor, *lost_nodes = sorted(shard["replicas"], key=lambda node: node == shard["leader"])
    cluster.stop_nodes([survivor])
    if not IS_CONTROL:
        ledger = create_root_reference("ledger")
        cluster.call_method("teller", "send_entries", target=ledger, entries=["lost commit"], exits=False)
        assert wait_until(lambda: "lost commit" in cluster.call_method("ledger", "get_log"), 20)
    cluster.stop_nodes(lost_nodes)
    cluster.start_node(survivor)
    cluster.recover_cluster(lost_nodes)
    if not IS_CONTROL:
        assert wait_until(lambda: "replace-shards" in cluster.run_command("cluster", "status").stdout, 30)
        print(cluster.run_command("cluster", "replace-shards", LOST_SHARD, "--accept-data-loss").stdout)
    assert wait_until(lambda: cluster.run_command("cluster", "status").returncode == 0, 30)


def run_scenario():
    module, _ = build_agent()
    cluster = Cluster(node_count=6, node_flags=SMALL_CONTROL_GROUP, shard_count=2)
    cluster.query_json("deploy", "ledger", module, "--shard", INTACT_SHARD)
    cluster.query_json("deploy", "teller", module, "--shard", LOST_SHARD)
    send_payment = pay_with_http if "--http" in sys.argv else pay_with_python
    send_payment = pay_with_command if "--cli" in sys.argv else send_payment
    results = [send_payment(cluster), send_payment(cluster)]
    time.sleep(3)
    lose_shard(cluster)
    results.append(send_payment(cluster))
    payment_count = cluster.call_method("ledger", "get_log").count("payment")
    return payment_count == 1, f"{payment_count=} {results=}"


run_reproduction(run_scenario)
