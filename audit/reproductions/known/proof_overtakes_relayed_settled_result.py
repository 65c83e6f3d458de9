# test: pass
# test: pass --fan-out
"""An escrow must see a contract's result before its proof, also if a relay follows the result after it has settled.

There is no fault. The relay answers a pending call with the settled promise, and then tells the contract to exit.
The answer has 12 more followers that alternate between two shards, or with `--fan-out` 40,000 earlier watchers.
In the control the relay follows the promise before it settles.
"""

import itertools
import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("late_relay"), Cluster(shard_count=3)
    is_fan_out = "--fan-out" in sys.argv
    followers = {f"follower{index}": 2 + index % 2 for index in range(1 if is_fan_out else 12)}
    for name, shard in {"contract": 1, "relay": 1, "escrow": 2, **followers}.items():
        cluster.deploy_component(name, module, shard)
    for source, name in itertools.pairwise(["relay", *followers]):
        cluster.call_method(name, "request_answer", source=refer_to(source))
    if is_fan_out:
        for _ in range(8):
            cluster.call_method("follower0", "add_watchers", watcher_count=5000)
        cluster.call_method("follower0", "share_result", receiver=refer_to("escrow"))
    else:
        cluster.call_method("escrow", "request_answer", source=refer_to(list(followers)[-1]))
        time.sleep(1)
        for name in followers:
            cluster.call_method(name, "follow_result")
    cluster.call_method("escrow", "watch_result")
    cluster.call_method("escrow", "monitor_peer", peer=refer_to("contract"))
    if IS_CONTROL:
        cluster.call_method("relay", "request_answer", source=refer_to("contract"))
        cluster.call_method("relay", "follow_result")
        time.sleep(1)
        cluster.call_method("contract", "resolve_and_exit")
    else:
        cluster.call_method("relay", "request_price", contract=refer_to("contract"))
        time.sleep(1)
        cluster.call_method("relay", "follow_and_close", contract=refer_to("contract"))
    assert wait_until(lambda: len(cluster.call_method("escrow", "get_events")) == 2, 180)
    events = cluster.call_method("escrow", "get_events")
    return events != ["result", "proof"], f"{events=}"


run_reproduction(reproduce)
