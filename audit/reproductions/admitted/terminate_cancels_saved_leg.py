# test: fail
# known issue: Lost data and wrong answers
# trigger: `terminate` ends a component whose saved message waits for an unresolved promise
# effect: That message is [cancelled](journal/bugs/leg-to-unresolved-promise.md#left-open), although the others of its
#   delivery arrive.
# avoid: Await the promise before you send to it, or use a `Decision`.
"""One delivery sends a leg to a reference and a leg to a promise. Both must arrive.

An operator terminates the contract, which nobody monitors, and the promise then resolves. In the control the contract
exits instead.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    module, cluster = build_module("trader"), Cluster(1, shard_count=2)
    for name, shard in (("contract", 1), ("buyer", 2), ("seller", 2)):
        cluster.deploy_component(name, module, shard)
    cluster.call_method("contract", "send_legs", buyer=refer_to("buyer"), seller=refer_to("seller"))
    assert wait_until(lambda: cluster.get_events("buyer") == ["leg"], 10), "the buyer did not get its leg"
    if IS_CONTROL:
        cluster.call_method("contract", "exit_component")
    else:
        cluster.query_json("terminate", "contract")
    time.sleep(1)
    cluster.call_method("seller", "finish_lookup")
    seller_events = wait_until(lambda: cluster.get_events("seller"), 5)
    return seller_events != ["leg"], f"{seller_events=} letters={cluster.list_dead_letters('contract')}"


run_reproduction(reproduce)
