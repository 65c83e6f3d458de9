# test: pass
"""An escrow must see a contract's result before its proof, also through 20 followers that alternate between two shards.

The first follower cannot reach the shard of the hub's promise for 6 s. The control has 4 followers.
"""

import itertools
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("trader"), Cluster(5, shard_count=4, replica_count=1, has_proxy=True)
    relays = {f"relay{index}": 3 + index % 2 for index in range(4 if IS_CONTROL else 20)}
    for name, shard in {"hub": 1, "contract": 2, "escrow": 3, **relays}.items():
        cluster.deploy_component(name, module, shard)
    cluster.call_method("hub", "request_answer", source=refer_to("contract"), is_retried=False)
    cluster.call_method("hub", "share_result", receiver=refer_to("relay0"))
    for source, name in itertools.pairwise([*relays, "escrow"]):
        cluster.call_method(name, "request_answer", source=refer_to(source), is_retried=False)
    cluster.call_method("escrow", "monitor_peer", peer=refer_to("contract"))
    cluster.call_method("escrow", "watch_result")
    time.sleep(1)
    for name in list(relays)[1:]:
        cluster.call_method(name, "follow_result")
    leaders = [shard["leader"] for shard in cluster.list_shards()]
    assert len(set(leaders[1:])) == 4, leaders
    cluster.block_directions([(leaders[1], leaders[3]), (leaders[3], leaders[1])])
    for path in ("relay0/call/follow_result", "contract/call/resolve_and_exit"):
        time.sleep(0.5)
        assert cluster.send_http(leaders[2], f"/v1/components/{path}", {})[0] == 200
    time.sleep(5)
    events = cluster.reconnect_and_get_events("escrow", 2)
    return events != ["result", "proof"], f"{events=}"


run_reproduction(reproduce)
