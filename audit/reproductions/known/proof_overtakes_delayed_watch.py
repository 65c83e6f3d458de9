# test: pass
"""An escrow that watched a result before the contract decided it must see the result before the contract's proof.

The promise is a hub's, in a third shard. The link between the leaders of the escrow's and the hub's shards fails
for a few seconds, in which the escrow's watch commits and the contract then resolves and exits.
The control lets the watch reach the hub's shard before the link fails.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

TRADE_COUNT = 3


def reproduce():
    module, cluster, orders = build_module("trader"), Cluster(4, shard_count=3, replica_count=1, has_proxy=True), []
    for index in range(TRADE_COUNT):
        hub, escrow, contract = (f"{name}{index}" for name in ("hub", "escrow", "contract"))
        for name, shard in ((hub, 1), (contract, 2), (escrow, 3)):
            cluster.deploy_component(name, module, shard)
        cluster.call_method(hub, "request_answer", source=refer_to(contract), is_retried=False)
        cluster.call_method(hub, "share_result", receiver=refer_to(escrow))
        cluster.call_method(escrow, "monitor_peer", peer=refer_to(contract))
        if IS_CONTROL:
            cluster.call_method(escrow, "watch_result")
        time.sleep(0.5)
        leaders = [shard["leader"] for shard in cluster.list_shards()]
        assert len(set(leaders[1:])) == 3, leaders
        cluster.block_directions([(leaders[1], leaders[3]), (leaders[3], leaders[1])])
        if not IS_CONTROL:
            assert cluster.send_http(leaders[2], f"/v1/components/{escrow}/call/watch_result", {})[0] == 200
        assert cluster.send_http(leaders[2], f"/v1/components/{contract}/call/resolve_and_exit", {})[0] == 200
        time.sleep(5)
        cluster.block_directions([])
        cluster.wait_until_healthy(30)
        assert wait_until(lambda: len(cluster.call_method(escrow, "get_events")) == 2, 30)
        orders.append(cluster.call_method(escrow, "get_events"))
    reversed_count = orders.count(["proof", "result"])
    return reversed_count, f"the proof preceded the result in {reversed_count} of {len(orders)} trades"


run_reproduction(reproduce)
