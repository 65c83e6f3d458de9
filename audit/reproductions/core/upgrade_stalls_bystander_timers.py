# test: pass
# measures latency
"""A hub's upgrade must not stop the timers of a component that has no relation to it.

The hub's promise has 10,000 watchers, each of which calls it once after the rejection. Two idle markets share its shard,
and have a heartbeat of 100 ms and a trade with a deadline of 500 ms. One has 300 watchers of its own promise, and the
witness has 200. There is no fault. In the control, both have 200.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

SUBSCRIBER_COUNT, WATCH_COUNT = 10, 1000


def reproduce():
    module, cluster = build_module("shared_tick"), Cluster(3, shard_count=1)
    call, markets = cluster.call_method, {"market": 200 if IS_CONTROL else 300, "witness": 200}
    cluster.deploy_component("hub", module)
    for name in (f"subscriber{index}" for index in range(SUBSCRIBER_COUNT)):
        cluster.deploy_component(name, module)
        call("hub", "subscribe", subscriber=refer_to(name), watch_count=WATCH_COUNT)
        assert wait_until(lambda: call(name, "get_processed_count") == 1, 10)
    for name, watch_count in markets.items():
        cluster.deploy_component(name, module)
        call(name, "start_market", watch_count=watch_count)

    cluster.query_json("upgrade", "hub", module, "--restart")
    for name in markets:
        call(name, "open_trade", timeout_ms=500)
    time.sleep(3)
    confirmations = {name: call(name, "confirm_trade") for name in markets}
    assert wait_until(lambda: call("hub", "get_processed_count") == SUBSCRIBER_COUNT * WATCH_COUNT, 120, 1)
    gaps_ms = {name: call(name, "get_max_gap_ms") for name in markets}
    assert not confirmations["witness"][0], "the witness's deadline was late too"
    has_bug = confirmations["market"][0] or gaps_ms["market"] > gaps_ms["witness"] + 2000
    return has_bug, f"longest {gaps_ms=} between heartbeats; (is_committed, lateness_ms) {confirmations=}"


run_reproduction(reproduce)
