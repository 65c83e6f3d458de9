# test: pass
"""A contract sends a leg to a promise that another shard resolved 2 s earlier, and then exits. Both legs must arrive.

There is no fault. In the control the promise is in the contract's shard.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

CONTRACT_COUNT = 5


def reproduce():
    module, cluster = build_module("legs"), Cluster(shard_count=2)
    contracts = [f"contract{index}" for index in range(CONTRACT_COUNT)]
    cluster.deploy_component("buyer", module, 1)
    cluster.deploy_component("seller", module, 1 if IS_CONTROL else 2)
    for contract in contracts:
        cluster.deploy_component(contract, module, 1)
        cluster.call_method("seller", "share_promise", contract=refer_to(contract))
        cluster.call_method("seller", "resolve_promise")
    time.sleep(2)
    for contract in contracts:
        cluster.call_method(contract, "send_legs", buyer=refer_to("buyer"))

    def count_legs():
        return [cluster.call_method(name, "get_leg_count") for name in ("buyer", "seller")]

    has_every_leg = wait_until(lambda: count_legs() == [CONTRACT_COUNT] * 2, 10)
    return not has_every_leg, f"the buyer's and the seller's legs: {count_legs()}"


run_reproduction(reproduce)
