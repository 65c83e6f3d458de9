# test: fail
# test: fail --reference
# test: fail --follower
# known issue: Lost data and wrong answers
# trigger: A former host is replaced. A promise from there has an outcome that no other shard has, or one with references,
#   or follows another promise
# effect: Its [outcome becomes unknown](journal/bugs/replacement-voids-moved-promises.md#left-open), although its decider
#   is intact. An escrow gets `Unknown` from a `Decision` whose `commit` returned `Ok`.
# avoid: Use five replicas, or pin a contract while it has open decisions.
"""An intact escrow must get the outcome that an intact contract has decided.

The contract opens a `Decision` in shard 2 and moves to shard 1. Shard 2 is lost and replaced, and the escrow in shard 3
then watches. By default the contract has committed before the loss. With `--reference` it commits a reference during the
outage. With `--follower` it has a promise instead, which follows a bank's later answer. In the control shard 2 is not lost.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

HAS_REFERENCE, HAS_FOLLOWER = "--reference" in sys.argv, "--follower" in sys.argv


def reproduce():
    module, cluster = build_module("trader"), Cluster(9, shard_count=3)
    call = cluster.call_method
    for name, shard in (("bank", 1), ("contract", 1), ("sender", 2), ("escrow", 3)):
        cluster.deploy_component(name, module, shard)
    cluster.query_json("move", "contract", "--shard", 2, "--max-pause", "5s")
    if HAS_FOLLOWER:
        call("contract", "create_answer")
        call("contract", "share_result", receiver=refer_to("escrow"))
    else:
        call("contract", "open_decision", escrow=refer_to("escrow"))
    cluster.query_json("move", "contract", "--shard", 1, "--max-pause", "5s")
    if HAS_FOLLOWER:
        call("contract", "request_answer", source=refer_to("bank"))
        call("contract", "follow_result")
    elif not HAS_REFERENCE:
        assert call("contract", "commit_decision", payee=None), "the commit failed"
    time.sleep(2)

    def send_lost_commit():
        call("sender", "send_event", target=refer_to("bank"), event="lost commit")
        assert wait_until(lambda: cluster.get_events("bank"), 20), "the bank did not get the sender's message"

    def commit_reference():
        if HAS_REFERENCE:
            assert call("contract", "commit_decision", payee=refer_to("bank")), "the commit failed"

    if IS_CONTROL:
        commit_reference()
    else:
        cluster.replace_shard(cluster.get_shard_status(2), send_lost_commit, commit_reference)
    assert cluster.get_events("contract") == [], "the contract is not intact"
    call(*(("bank", "resolve_answer") if HAS_FOLLOWER else ("escrow", "watch_trade")))
    events = wait_until(lambda: cluster.get_events("escrow"), 30)
    assert events, "the escrow got no outcome"
    return events != ["result" if HAS_FOLLOWER else "committed"], f"{events=}"


run_reproduction(reproduce)
