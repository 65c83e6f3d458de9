# test: pass
"""A backup never holds an effect without its cause, even if a shard has diverged in a forced recovery.

The payer's leader is cut off with an uncommitted payment of 1. Its successor commits a payment of 100, and is then
lost with the third replica. `cluster recover` of the old leader leaves the shard unavailable, so `backup` must fail.
The control forces a replica that has the committed payment.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

from audit.cluster import SMALL_CONTROL_GROUP

PAYMENT_PATH = "/v1/components/payer/call/send_payment"
TOTAL_BALANCE = 101


def reproduce():
    module = build_module("wallet")
    cluster = Cluster(6, node_flags=SMALL_CONTROL_GROUP, shard_count=2, has_proxy=True)
    cluster.deploy_component("payee", module, 1, balance=0)
    cluster.deploy_component("payer", module, 2, balance=TOTAL_BALANCE, payee=refer_to("payee"))
    *other_shards, shard = cluster.list_shards()
    assert all(set(other["replicas"]).isdisjoint(shard["replicas"]) for other in other_shards)
    leader = shard["leader"]
    followers = [node for node in shard["replicas"] if node != leader]
    assert cluster.send_http(leader, PAYMENT_PATH, {"amount": 0})[0] == 200
    time.sleep(2)
    cluster.block_directions([(leader, follower) for follower in followers])
    time.sleep(0.05)
    assert cluster.send_http(leader, PAYMENT_PATH, {"amount": 1}, timeout_s=0.3)[0] == 0
    cluster.stop_node(leader)
    assert cluster.send_http(followers[0], PAYMENT_PATH, {"amount": 100}, timeout_s=30)[0] == 200
    assert wait_until(lambda: cluster.call_method("payee", "get_balance") == 100, 20)
    for follower in followers:
        cluster.stop_node(follower)
    survivor = followers[0] if IS_CONTROL else leader
    cluster.block_directions([])
    cluster.start_node(survivor)
    cluster.recover_cluster(set(shard["replicas"]) - {survivor})
    has_diverged = wait_until(lambda: "lost epoch" in cluster.run_command("cluster", "status").stdout, 8, 0.5)
    cluster.print_status()
    assert has_diverged != IS_CONTROL, f"has_diverged={has_diverged}"
    archive = cluster.scratch_directory / "archive"
    print(backup := cluster.run_command("backup", archive, "--timeout", 10))
    if backup.exit_code != 0:
        assert not IS_CONTROL
        return archive.exists(), f"the backup failed: {backup.stderr}"
    print(cluster.run_command("recount", archive))
    target = Cluster(1)
    target.query_json("restore", archive)
    time.sleep(2)
    balances = [target.call_method(name, "get_balance") for name in ("payer", "payee")]
    return sum(balances) != TOTAL_BALANCE, f"the restored balances={balances} must add up to {TOTAL_BALANCE}"


run_reproduction(reproduce)
