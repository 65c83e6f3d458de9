# test: pass
"""A contract sends a leg to the result of its own call. The leg must arrive if the seller answers before the exit.

The seller answers while its link to the contract's shard fails for 1 s. The contract then exits. The control has no fault.
"""

import json
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    module, cluster = build_module("called_legs"), Cluster(6, shard_count=2, has_proxy=True)
    for name, shard in (("contract", 1), ("buyer", 1), ("seller", 2)):
        cluster.deploy_component(name, module, shard)
    cluster.call_method("contract", "send_legs", buyer=refer_to("buyer"), seller=refer_to("seller"))
    time.sleep(2)
    _, *shards = cluster.list_shards()
    assert set(shards[0]["replicas"]).isdisjoint(shards[1]["replicas"])
    contract, seller = (
        cluster.connect_client(shard["leader"]).open_session(shard=shard["shard"]).import_name(name)
        for shard, name in zip(shards, ("contract", "seller"), strict=True)
    )
    if not IS_CONTROL:
        cluster.partition_nodes(shards[1]["replicas"])
    time.sleep(0.2)
    seller.call("resolve_account")
    time.sleep(0.3)
    contract.call("exit_component")
    time.sleep(0.5)
    cluster.block_directions([])

    def count_legs():
        return [cluster.call_method(name, "get_leg_count") for name in ("buyer", "seller")]

    has_every_leg = wait_until(lambda: count_legs() == [1, 1], 10)
    dead_letters = json.dumps(cluster.query_json("dead-letters", "contract"))
    return not has_every_leg, f"the buyer's and the seller's legs: {count_legs()}; {dead_letters=}"


run_reproduction(reproduce)
