# test: race
# test: race --fan-out
"""An escrow must see a contract's result before its proof, also if a relay follows it while the proof is pending.

There is no fault. The contract resolves a promise with 80,000 watchers and exits, so its proof waits for that fan-out.
Meanwhile a relay in another shard follows the promise. The relay's answer has 20 followers, and the escrow has watched
the last one from the start. In the control the relay follows the promise before the contract exits.
With `--fan-out` the relay follows an earlier result, and its answer has 160,000 earlier watchers and no follower.
"""

import itertools
import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

IS_FAN_OUT = "--fan-out" in sys.argv
FOLLOWERS = {f"follower{index}": 2 + index % 2 for index in range(0 if IS_FAN_OUT else 20)}


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("late_relay"), Cluster(shard_count=3)
    for name, shard in {"contract": 1, "hub": 1, "relay": 3, "escrow": 2, **FOLLOWERS}.items():
        cluster.deploy_component(name, module, shard)
    if IS_FAN_OUT:
        cluster.deploy_component("exchange", module, 3)
        cluster.call_method("exchange", "request_answer", source=refer_to("relay"))
        for _ in range(32):
            cluster.call_method("exchange", "add_watchers", watcher_count=5000)
        cluster.call_method("exchange", "share_result", receiver=refer_to("escrow"))
        cluster.call_method("hub", "request_price", contract=refer_to("contract"))
        cluster.call_method("hub", "share_result", receiver=refer_to("relay"))
    else:
        for source, name in itertools.pairwise(["relay", *FOLLOWERS, "escrow"]):
            cluster.call_method(name, "request_answer", source=refer_to(source))
    cluster.call_method("hub", "request_answer", source=refer_to("contract"))
    for _ in range(16):
        cluster.call_method("hub", "add_watchers", watcher_count=5000)
    if not IS_FAN_OUT:
        cluster.call_method("hub", "share_result", receiver=refer_to("relay"))
    # The last subscriber of the hub's promise shows whether its fan-out is still in progress.
    cluster.deploy_component("last_watcher", module, 2)
    cluster.call_method("hub", "share_result", receiver=refer_to("last_watcher"))
    cluster.call_method("last_watcher", "watch_result")
    for name in FOLLOWERS:
        cluster.call_method(name, "follow_result")
    cluster.call_method("escrow", "watch_result")
    cluster.call_method("escrow", "monitor_peer", peer=refer_to("contract"))
    client = cluster.connect_client()
    contract, relay, last_watcher = (
        client.open_session(shard=shard).import_name(name)
        for name, shard in (("contract", 1), ("relay", 3), ("last_watcher", 2))
    )
    if IS_CONTROL:
        relay.call("follow_result")
    time.sleep(1)
    contract.call("resolve_and_exit")
    if not IS_CONTROL:
        time.sleep(0.1)
        relay.call("follow_result")
        assert not last_watcher.call("get_events"), "missed trigger: the fan-out ended before the relay followed"
    assert wait_until(lambda: len(cluster.call_method("escrow", "get_events")) == 2, 180)
    events = cluster.call_method("escrow", "get_events")
    return events != ["result", "proof"], f"{events=}"


run_reproduction(reproduce)
