# test: pass
"""A proof in a join of a monitor with a result must follow the result that the escrow already watches.

The contract has resolved a hub's promise and exited. In one delivery the escrow watches that promise, and then makes
two joins, each of the contract's monitor with a call. There is no fault. With --control it makes one join.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("final_outcome"), Cluster(3, shard_count=2)
    for name, shard in (("hub", 1), ("contract", 2), ("market", 2), ("escrow", 2)):
        cluster.deploy_component(name, module, shard)
    contract, join_count = refer_to("contract"), 1 if IS_CONTROL else 2
    cluster.call_method("hub", "request_answer", contract=contract, escrow=refer_to("escrow"))
    cluster.call_method("contract", "resolve_and_exit")
    time.sleep(1)
    cluster.call_method("escrow", "watch_contract", contract=contract, market=refer_to("market"), join_count=join_count)
    assert wait_until(lambda: len(cluster.call_method("escrow", "get_events")) == join_count + 1, 30)
    events = cluster.call_method("escrow", "get_events")
    return events[0] != "result", f"{events=}"


run_reproduction(reproduce)
