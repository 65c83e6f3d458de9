# test: fail
# known issue: Hangs and crashes
# trigger: Only an ordered timer completes a join, and its component is sent the proof of another member's decider
# effect: The join, that message and all ordered timers [wait](journal/bugs/slow-join-refuses-message.md#left-open) until
#   an operator runs `resume --skip`.
# avoid: Complete a join from an unordered timer.
"""An ordered timer must fire on a healthy cluster.

An escrow joins a contract's price with a promise that its timer resolves. The contract exits, and a hub sends the escrow
the proof. That message waits for the join, and the timer for the message. In the control the timer is unordered.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

WAIT_S = 15


def reproduce():
    module, cluster = build_module("trader"), Cluster(1, shard_count=2)
    for name, shard in (("escrow", 1), ("hub", 2), ("contract", 2)):
        cluster.deploy_component(name, module, shard)
    cluster.call_method("escrow", "start_join", contract=refer_to("contract"))
    cluster.call_method("hub", "report_exit", contract=refer_to("contract"), escrow=refer_to("escrow"))
    time.sleep(0.5)
    cluster.call_method("contract", "exit_component")
    assert wait_until(lambda: cluster.get_events("hub"), 10), "the hub did not forward the proof"
    cluster.call_method("escrow", "set_deadline", is_ordered=not IS_CONTROL)
    events = wait_until(lambda: cluster.get_events("escrow"), WAIT_S, 0.5)
    if not events:
        cluster.query_json("resume", "escrow", "--skip")
    final_events = wait_until(lambda: cluster.get_events("escrow"), 10)
    assert final_events, "the join is incomplete even after `resume --skip`"
    return not events, f"within {WAIT_S} s: {events=}; {final_events=}"


run_reproduction(reproduce)
