# test: pass
# test: pass --early-lookup
"""A contract locks one leg through a reference and one through a promise, and exits later. Both or neither must commit.

The proof waits for the message to the unresolved promise, until `terminate` cancels it. So the seller never locks, and
the `Decision` aborts the buyer's leg.
With `--early-lookup` the promise is resolved before the exit, and both legs commit.
"""

import sys
import time

from support import Cluster, build_module, refer_to, run_reproduction, wait_until

IS_EARLY = "--early-lookup" in sys.argv


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("decided_trade"), Cluster(shard_count=2)
    for name, shard in (("contract", 1), ("buyer", 2), ("seller", 2)):
        cluster.deploy_component(name, module, shard)
    cluster.call_method("seller", "monitor_peer", peer=refer_to("contract"))
    cluster.call_method("contract", "lock_legs", buyer=refer_to("buyer"), seller=refer_to("seller"))
    time.sleep(1)
    if IS_EARLY:
        cluster.call_method("seller", "finish_lookup")
        assert wait_until(lambda: cluster.call_method("buyer", "get_verdicts"), 60)
    cluster.call_method("contract", "exit_component", commits=False)
    if not IS_EARLY:
        assert "the target of a saved message" in cluster.run_command("list", "--problems").stdout
        cluster.query_json("terminate", "contract")
    assert wait_until(lambda: cluster.call_method("seller", "has_proof"), 60)
    if not IS_EARLY:
        cluster.call_method("seller", "finish_lookup")
    assert wait_until(lambda: cluster.call_method("buyer", "get_verdicts"), 60)
    time.sleep(2)
    verdicts = [cluster.call_method(name, "get_verdicts") for name in ("buyer", "seller")]
    return verdicts != ([["Committed(1)"]] * 2 if IS_EARLY else [["Aborted"], []]), f"{verdicts=}"


run_reproduction(reproduce)
