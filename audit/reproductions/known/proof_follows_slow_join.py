# test: pass
"""A join that has a contract's result holds the contract's proof until it is complete, after about 35 s.

The join also has 7 prices that a bank decides at intervals of 5 s, after the contract has exited. The escrow requested
them through the contract, or in the control from the bank.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("relayed_trade"), Cluster(shard_count=2)
    for name, shard in (("escrow", 1), ("contract", 2), ("bank", 2)):
        cluster.deploy_component(name, module, shard)
    references = {name: refer_to(name) for name in ("contract", "bank")}
    cluster.call_method("escrow", "start_instalments", **references, count=7, is_relayed=not IS_CONTROL)
    start_s = time.monotonic()
    assert wait_until(lambda: "proof" in cluster.call_method("escrow", "get_events"), 90, 0.5)
    waited_s, events = time.monotonic() - start_s, cluster.call_method("escrow", "get_events")
    return events != ["result", "proof"], f"{waited_s=:.1f} {events=}"


run_reproduction(reproduce)
