# test: fail
# known issue: Lost data and wrong answers
# trigger: A contract exits while one of its saved messages waits for a promise
# effect: That message is cancelled, and the others arrive.
# avoid: Exit only after the promise has resolved.
"""One delivery sends a leg to a reference and a leg to a promise; a later one exits. Both must arrive.

There is no fault, and nobody monitors the contract. The control resolves the promise before the exit.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction


def reproduce():
    module, cluster = build_module(), Cluster(shard_count=2)
    for name, shard in (("contract", 1), ("buyer", 2), ("seller", 2)):
        cluster.deploy_component(name, module, shard)
    cluster.call_method("contract", "send_legs", buyer=refer_to("buyer"), seller=refer_to("seller"))
    steps = [("contract", "exit_component"), ("seller", "finish_lookups")]
    for step in reversed(steps) if IS_CONTROL else steps:
        time.sleep(1)
        cluster.call_method(*step)
    time.sleep(3)
    buyer, seller = cluster.get_events("buyer"), cluster.get_events("seller")
    assert buyer == ["leg"], f"{buyer=}"
    return buyer != seller, f"{buyer=} {seller=} letters={cluster.list_dead_letters('contract')}"


run_reproduction(reproduce)
