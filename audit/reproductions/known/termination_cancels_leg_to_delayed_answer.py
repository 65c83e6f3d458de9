# test: pass
# test: pass --followers
"""A contract's leg to a promise must arrive if the seller has resolved that promise before the contract exits.

There is no fault. The promise has 40,000 earlier watchers, or with `--followers` the answer passes 12 followers.
The control has no watchers and no followers.
"""

import itertools
import json
import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

HAS_FOLLOWERS = "--followers" in sys.argv


def reproduce():
    module, cluster = build_module("delayed_legs"), Cluster(shard_count=3)
    followers = {f"follower{index}": 3 - index % 2 for index in range(12 if HAS_FOLLOWERS and not IS_CONTROL else 0)}
    for name, shard in {"contract": 1, "buyer": 1, "seller": 2, "hub": 2, **followers}.items():
        cluster.deploy_component(name, module, shard)
    if not HAS_FOLLOWERS:
        cluster.call_method("hub", "request_account", source=refer_to("seller"))
        for _ in range(0 if IS_CONTROL else 8):
            cluster.call_method("hub", "add_watchers", watcher_count=5000)
        cluster.call_method("hub", "share_account", receiver=refer_to("contract"))
    else:
        for source, name in itertools.pairwise(["seller", *followers, "contract"]):
            cluster.call_method(name, "request_account", source=refer_to(source))
        time.sleep(1)
        for name in followers:
            cluster.call_method(name, "follow_account")
    cluster.call_method("contract", "send_legs", buyer=refer_to("buyer"))
    client = cluster.connect_client()
    contract = client.open_session(shard=1).import_name("contract")
    seller = client.open_session(shard=2).import_name("seller")
    time.sleep(2)
    seller.call("resolve_account")
    contract.call("exit_component")

    def count_legs():
        return [cluster.call_method(name, "get_leg_count") for name in ("buyer", "seller")]

    def get_dead_letters():
        return json.dumps(cluster.query_json("dead-letters", "contract"))

    wait_until(lambda: count_legs() == [1, 1] or "sender terminated" in get_dead_letters(), 180)
    has_every_leg, dead_letters = count_legs() == [1, 1], get_dead_letters()
    assert has_every_leg or "sender terminated" in dead_letters, dead_letters
    return not has_every_leg, f"the buyer's and the seller's legs: {count_legs()}; {dead_letters=}"


run_reproduction(reproduce)
