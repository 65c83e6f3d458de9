# test: fail
# known issue: Lost data and wrong answers
# trigger: `replace-shards` replaces the former host of a moved component
# effect: An intact escrow gets `Unknown` from a `Decision` that then commits. A one-way failure leaves no dead
#   letter.
# avoid: Reconcile the open trades of moved components.
"""`commit` returns `Ok` only if every participant gets `Committed`, unless the contract is lost.

The contract opens a `Decision` in shard 2 and moves to shard 1, which has its home and the escrow. Shard 2 is replaced,
and the contract then commits. In the control shard 2 is not lost.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    party, ledger, cluster = build_module(), build_module("ledger"), Cluster(6, shard_count=2)
    cluster.deploy_component("registry", party, 1)
    cluster.deploy_component("sender", party, 2)
    for name in ("contract", "escrow"):
        cluster.deploy_component(name, ledger, 1)
    cluster.query_json("move", "contract", "--shard", 2, "--max-pause", "5s")
    cluster.call_method("contract", "open_decision", escrow=refer_to("escrow"))
    cluster.query_json("move", "contract", "--shard", 1, "--max-pause", "5s")
    time.sleep(2)
    if not IS_CONTROL:
        cluster.replace_shard(2, "sender", "registry")
    earlier_events = wait_until(lambda: cluster.get_events("escrow"), 3)
    is_committed = cluster.call_method("contract", "commit_decision")
    events = wait_until(lambda: cluster.get_events("escrow"), 5)
    return is_committed and events != ["Committed(())"], f"{is_committed=} {earlier_events=} {events=}"


run_reproduction(reproduce)
