# test: pass
# test: pass --undecided
"""An escrow that learns of a `Decision` through a relay, after the contract's proof, must get the other escrow's verdict.

A result that a relay follows that late can come after the proof, so an escrow that refunds on the proof would disagree.
With `--undecided` the contract exits without committing.
"""

import sys

from support import Cluster, build_module, refer_to, run_reproduction, wait_until

COMMITS = "--undecided" not in sys.argv


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("decided_trade"), Cluster(shard_count=3)
    for name, shard in (("contract", 1), ("buyer", 1), ("seller", 2), ("relay", 3)):
        cluster.deploy_component(name, module, shard)
    cluster.call_method("contract", "open_trade", escrow=refer_to("buyer"), relay=refer_to("relay"))
    cluster.call_method("seller", "monitor_peer", peer=refer_to("contract"))
    cluster.call_method("contract", "exit_component", commits=COMMITS)
    assert wait_until(lambda: cluster.call_method("seller", "has_proof"), 60)
    cluster.call_method("relay", "relay_decision", escrow=refer_to("seller"))
    assert wait_until(lambda: all(cluster.call_method(name, "get_verdicts") for name in ("buyer", "seller")), 60)
    verdicts = [cluster.call_method(name, "get_verdicts") for name in ("buyer", "seller")]
    return verdicts != [["Committed(1)" if COMMITS else "Aborted"]] * 2, f"{verdicts=}"


run_reproduction(reproduce)
