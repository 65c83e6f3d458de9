# test: pass
# test: pass --slow
"""An escrow joins a contract's result with a bank's price. The contract answers and exits, and the bank takes 500 ms.

The join must run before the contract's proof. With `--slow` the bank takes 15 s. The control watches only the result.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("joined_trade"), Cluster(shard_count=2)
    for name, shard in (("escrow", 1), ("contract", 2), ("bank", 2)):
        cluster.deploy_component(name, module, shard)
    references = {name: refer_to(name) for name in ("contract", "bank")}
    delay_ms = 15_000 if "--slow" in sys.argv else 500
    cluster.call_method("escrow", "start_trade", **references, delay_ms=delay_ms, is_joined=not IS_CONTROL)
    wait_until(lambda: len(cluster.call_method("escrow", "get_events")) == 2, 120)
    events = cluster.call_method("escrow", "get_events")
    return events != ["result", "proof"], f"{events=}"


run_reproduction(reproduce)
