# test: fail
# known issue: Lost data and wrong answers
# trigger: A dead letter of a replaced shard names a moved recipient
# effect: A running recipient's letter is refused, and a lost one's is reported as redelivered.
# avoid: Inspect the recipient, and send the message again.
"""A dead letter of `replace-shards` for the root of another shard's component can be redelivered.

The payee was created in shard 2 and has moved to shard 3. A payment to it waits in shard 2's outbox while shard 3 is
down. Shard 2 is then lost and replaced. In the control the payee was created in shard 3.
"""

import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until


def reproduce():
    module, cluster = build_module(), Cluster(9, shard_count=3)
    for name, shard in (("registry", 1), ("payer", 2), ("payee", 3 if IS_CONTROL else 2)):
        cluster.deploy_component(name, module, shard)
    cluster.query_json("move", "payee", "--shard", 3, "--max-pause", "5s")
    lost_replicas, payee_replicas = (cluster.get_shard_status(shard)["replicas"] for shard in (2, 3))
    assert set(lost_replicas).isdisjoint(payee_replicas)
    session, payer = cluster.open_http_session("payer")
    payee = cluster.send_http(f"{session}/import/payee")[1]["result"]
    time.sleep(2)
    for node in payee_replicas:
        cluster.stop_node(node)
    assert cluster.send_http(f"{payer}/call/send_event", {"target": payee, "event": "payment"})[0] == 200
    time.sleep(2)
    cluster.replace_shard(2, "payer", "registry", payee_replicas)
    assert cluster.get_events("payee") == [] and cluster.list_dead_letters("c2.0.0"), "missed trigger"
    result = cluster.run_command("dead-letters", "c2.0.0", "--redeliver-all")
    events = wait_until(lambda: cluster.get_events("payee"), 5)
    return events != ["payment"], f"the running payee has {events=}; --redeliver-all: {result.stdout} {result.stderr}"


run_reproduction(reproduce)
