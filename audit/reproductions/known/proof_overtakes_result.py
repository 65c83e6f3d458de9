# test: pass
# test: pass --partition
"""A contract answers a call and exits in one delivery. An escrow must see the result before the proof.

The trigger is `--watchers=N` earlier subscribers of the result (default 20,000). With `--partition` there are none:
the caller is in a third shard, and its leader's link to the escrow's leader fails for 2 s.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    module, has_partition = build_module("party"), "--partition" in sys.argv
    watcher_count = next((int(flag[11:]) for flag in sys.argv if flag.startswith("--watchers=")), 20_000)
    cluster = Cluster(shard_count=3, has_proxy=has_partition)
    orders = []
    for index in range(5):
        hub, escrow, contract = (f"{name}{index}" for name in ("hub", "escrow", "contract"))
        for name, shard in ((hub, 1), (contract, 2), (escrow, 3 if has_partition else 1)):
            cluster.deploy_component(name, module, shard)
        cluster.call_method(hub, "request_decision", contract=refer_to(contract))
        cluster.call_method(hub, "add_watchers", watcher_count=0 if IS_CONTROL or has_partition else watcher_count)
        cluster.call_method(hub, "share_decision", escrow=refer_to(escrow), contract=refer_to(contract))
        time.sleep(0.5)
        leaders = [shard["leader"] for shard in cluster.list_shards()]
        if has_partition and not IS_CONTROL:
            cluster.block_directions([(leaders[1], leaders[3]), (leaders[3], leaders[1])])
        cluster.call_method(contract, "resolve_and_exit")
        if has_partition:
            time.sleep(5)
            cluster.block_directions([])
            cluster.wait_until_healthy(30)
        assert wait_until(lambda: len(cluster.call_method(escrow, "get_events")) == 2, 30)
        orders.append(cluster.call_method(escrow, "get_events"))
    reversed_count = orders.count(["proof", "result"])
    return reversed_count, f"the proof preceded the result in {reversed_count} of {len(orders)} trades"


run_reproduction(reproduce)
