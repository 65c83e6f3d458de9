# test: pass
"""An escrow of the shipped settlement example must become idle after `replace-shards` has lost its contract.

Its monitor of the contract is rejected, and each new monitor is too. The control loses no shard.
"""

import time

from market import IS_CONTROL, Cluster, Market, run_reproduction, wait_until

from audit.cluster import SMALL_CONTROL_GROUP


def lose_shard(cluster, write_across_shards):
    *other_shards, shard = cluster.get_status()["shards"]
    assert all(set(other["replicas"]).isdisjoint(shard["replicas"]) for other in other_shards)
    survivor, *lost_nodes = sorted(shard["replicas"], key=lambda node: node == shard["leader"])
    cluster.stop_nodes([survivor])
    write_across_shards()
    cluster.stop_nodes(lost_nodes)
    cluster.start_node(survivor)
    cluster.recover_cluster(lost_nodes)
    assert wait_until(lambda: "replace-shards" in cluster.run_command("cluster", "status").stdout, 30)
    cluster.query_json("cluster", "replace-shards", 2, "--accept-data-loss")


def create_in_shard(create_member, shard):
    """The hub chooses each member's shard."""
    for _ in range(40):
        if (member := create_member())["root"].identify().startswith(f"c{shard}."):
            return member
    raise RuntimeError(f"no member was created in shard={shard}")


def run_scenario():
    cluster = Cluster(node_count=6, node_flags=SMALL_CONTROL_GROUP, shard_count=2)
    market = Market(cluster, hub_flags=["--shard", 1])
    buyer, seller = (create_in_shard(market.create_account, 1) for _ in range(2))
    contract = create_in_shard(lambda: market.create_contract([buyer, seller]), 2)

    def settle_trade():
        trade = {"buyer": buyer["id"], "seller": seller["id"], "quantity": 1, "price": 1}
        contract["root"].call("settle_trade", trade=trade)

    def measure_escrow():
        details = cluster.query_json("inspect", buyer["root"].identify())
        return details["summary"]["activity"]["delivery_count"], details["storage"]["state_bytes"]

    settle_trade()
    if not IS_CONTROL:
        lose_shard(cluster, settle_trade)
    print("before terminating the hub:", measure_escrow(), time.sleep(3), measure_escrow())
    cluster.query_json("terminate", "hub")
    time.sleep(3)
    before = measure_escrow()
    time.sleep(5)
    delivery_count, state_bytes = (new - old for old, new in zip(before, measure_escrow(), strict=True))
    return delivery_count == 0, f"in 5 s without requests, delivery_count={delivery_count} added_bytes={state_bytes}"


run_reproduction(run_scenario)
