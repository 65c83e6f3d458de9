# test: fail
# known issue: Lost data and wrong answers
# trigger: A shard is lost while one sender has a large backlog for another shard
# effect: `replace-shards` [lists its later messages first](journal/design/lost-shards.md#what-remains), and `--redeliver-all` delivers them so.
# avoid: Redeliver the letters that were `in its sender's outbox` first.
"""The dead letters of `replace-shards` must keep their sender's order.

The payer sends 40 messages of 20 KB while the payee's shard is down, so the first are in the outbox and the others in the
flow queue. The payer's shard is then lost and replaced. The control's messages are small, and all in the outbox.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

MESSAGE_COUNT, EVENT_BYTES = 40, 10 if IS_CONTROL else 20_000


def reproduce():
    module, cluster = build_module(), Cluster(9, shard_count=3)
    for name, shard in (("registry", 1), ("payer", 2), ("payee", 3)):
        cluster.deploy_component(name, module, shard)
    lost_status, payee_nodes = cluster.get_shard_status(2), cluster.get_shard_status(3)["replicas"]
    assert set(lost_status["replicas"]).isdisjoint(payee_nodes)
    session, payer = cluster.open_http_session("payer")
    payee = cluster.send_http(f"{session}/import/payee")[1]["result"]
    time.sleep(2)
    for node in payee_nodes:
        cluster.stop_node(node)
    for index in range(MESSAGE_COUNT):
        arguments = {"target": payee, "event": str(index).ljust(EVENT_BYTES)}
        assert cluster.send_http(f"{payer}/call/send_event", arguments)[0] == 200
    time.sleep(2)

    def send_lost_commit():
        cluster.call_method("payer", "send_event", target=refer_to("registry"), event="lost commit")
        assert wait_until(lambda: cluster.get_events("registry"), 20)

    cluster.replace_shard(lost_status, send_lost_commit, payee_nodes)
    assert cluster.get_events("payee") == [], "the messages arrived before the loss"
    cluster.query_json("dead-letters", "c2.0.0", "--redeliver-all")
    assert wait_until(lambda: len(cluster.get_events("payee")) == MESSAGE_COUNT, 20)
    delivery_order = [int(event) for event in cluster.get_events("payee")]
    return delivery_order != sorted(delivery_order), f"{delivery_order=}"


run_reproduction(reproduce)
