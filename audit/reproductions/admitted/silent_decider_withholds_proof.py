# test: fail
# test: fail --decision
# known issue: Hangs and crashes
# trigger: A component exits while its message waits for a promise whose decider never answers
# effect: Its proof, and the abort of its `Decision`, [wait](journal/bugs/leg-to-unresolved-promise.md#left-open) until
#   an operator runs `terminate`.
# avoid: Await an untrusted party's promise before you send to it.
"""An escrow must learn of its contract's exit on a healthy cluster, whatever a third party does.

The contract has sent a leg to a promise that the seller never resolves. The escrow monitors the contract, or with
`--decision` watches its `Decision`. In the control the seller resolves the promise.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

WAIT_S = 15


def reproduce():
    module, cluster = build_module("trader"), Cluster(1, shard_count=2)
    for name, shard in (("contract", 1), ("escrow", 2), ("buyer", 2), ("seller", 2)):
        cluster.deploy_component(name, module, shard)
    if "--decision" in sys.argv:
        cluster.call_method("contract", "open_decision", escrow=refer_to("escrow"))
        cluster.call_method("escrow", "watch_trade")
    else:
        cluster.call_method("escrow", "monitor_peer", peer=refer_to("contract"))
    cluster.call_method("contract", "send_legs", buyer=refer_to("buyer"), seller=refer_to("seller"))
    assert wait_until(lambda: cluster.get_events("buyer"), 10), "the buyer did not get its leg"
    cluster.call_method("contract", "exit_component")
    if IS_CONTROL:
        cluster.call_method("seller", "finish_lookup")
    events = wait_until(lambda: cluster.get_events("escrow"), WAIT_S, 0.5)
    if not events:
        cluster.query_json("terminate", "contract")
    final_events = wait_until(lambda: cluster.get_events("escrow"), 10)
    assert final_events, "the escrow has no event even after `terminate`"
    return not events, f"within {WAIT_S} s: {events=}; {final_events=}"


run_reproduction(reproduce)
