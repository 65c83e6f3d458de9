# test: pass
# test: pass --pipelined
"""An escrow joins a contract's result with a price that takes 2 s. The contract relays a bank's answer, and then exits.

The join must run before the contract's proof. The escrow calls the contract through a hub's tail call, or with
`--pipelined` through a promise. In the control it calls the contract directly.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("relayed_trade"), Cluster(shard_count=2)
    for name, shard in (("escrow", 1), ("hub", 2), ("contract", 2), ("bank", 2)):
        cluster.deploy_component(name, module, shard)
    references = {name: refer_to(name) for name in ("hub", "contract", "bank")}
    route = "direct" if IS_CONTROL else "pipelined" if "--pipelined" in sys.argv else "forwarded"
    cluster.call_method("escrow", "start_trade", route=route, **references)
    assert wait_until(lambda: len(cluster.call_method("escrow", "get_events")) == 2, 60)
    events = cluster.call_method("escrow", "get_events")
    assert "result" in events, events
    return events != ["result", "proof"], f"{route=} {events=}"


run_reproduction(reproduce)
