# test: pass
"""A contract sends a leg to a chain of promises that other shards resolved 2 s earlier, and exits. The leg must arrive.

There is no fault. The chain has 8 promises, and 1 in the control.
"""

import itertools
import json
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    module, cluster = build_module("chained_legs"), Cluster(shard_count=3)
    brokers = {f"broker{index}": 2 + index % 2 for index in range(0 if IS_CONTROL else 7)}
    for name, shard in {"contract": 1, "buyer": 1, "seller": 3, **brokers}.items():
        cluster.deploy_component(name, module, shard)
    for name, receiver in itertools.pairwise(["seller", *brokers, "contract"]):
        cluster.call_method(name, "extend_chain", receiver=refer_to(receiver))
    time.sleep(2)
    cluster.call_method("contract", "send_legs", buyer=refer_to("buyer"))

    def count_legs():
        return [cluster.call_method(name, "get_leg_count") for name in ("buyer", "seller")]

    has_every_leg = wait_until(lambda: count_legs() == [1, 1], 10)
    dead_letters = json.dumps(cluster.query_json("dead-letters", "contract"))
    return not has_every_leg, f"the buyer's and the seller's legs: {count_legs()}; {dead_letters=}"


run_reproduction(reproduce)
