# test: pass requires=release-0.2
"""A contract sent a leg to another shard's promise under release 0.2. It must arrive if that resolves before the exit.

After the binary upgrade, the seller resolves the promise while its link to the contract's shard fails for 1 s. The
contract then exits. In the control the contract sends its legs after the binary upgrade.
"""

import json
import os
import signal
import time
from pathlib import Path

import support
from support import BINARY, IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    module = build_module("pending_legs")
    support.BINARY = Path(os.environ["VATWORK_0_2_BINARY"])
    cluster = Cluster(6, shard_count=2, has_proxy=True)
    for name, shard in (("contract", 1), ("buyer", 1), ("seller", 2)):
        cluster.deploy_component(name, module, shard)
    cluster.call_method("seller", "share_promise", contract=refer_to("contract"))
    if not IS_CONTROL:
        cluster.call_method("contract", "send_legs", buyer=refer_to("buyer"))
    time.sleep(1)
    for node in cluster.nodes:
        cluster.stop_node(node, signal.SIGTERM)
    cluster.inner.binary = support.BINARY = BINARY
    for node in cluster.nodes:
        cluster.start_node(node)
    assert cluster.wait_until_healthy(60)
    if IS_CONTROL:
        cluster.call_method("contract", "send_legs", buyer=refer_to("buyer"))
    time.sleep(4)
    _, *shards = cluster.list_shards()
    assert set(shards[0]["replicas"]).isdisjoint(shards[1]["replicas"])
    contract, seller = (
        cluster.connect_client(shard["leader"]).open_session(shard=shard["shard"]).import_name(name)
        for shard, name in zip(shards, ("contract", "seller"), strict=True)
    )
    cluster.partition_nodes(shards[1]["replicas"])
    time.sleep(0.2)
    seller.call("resolve_promise")
    contract.call("exit_component")
    time.sleep(0.8)
    cluster.block_directions([])

    def count_legs():
        return [cluster.call_method(name, "get_leg_count") for name in ("buyer", "seller")]

    has_every_leg = wait_until(lambda: count_legs() == [1, 1], 10)
    dead_letters = json.dumps(cluster.query_json("dead-letters", "contract"))
    return not has_every_leg, f"the buyer's and the seller's legs: {count_legs()}; {dead_letters=}"


run_reproduction(reproduce)
