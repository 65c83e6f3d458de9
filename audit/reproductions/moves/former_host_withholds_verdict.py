# test: fail
# known issue: Hangs and crashes
# trigger: A shard is unavailable that a component has left, even a drained one
# effect: A `Decision`'s verdict waits, and so do the ordered timers of the component's peers. Its proofs wait for
#   more shards.
# avoid: Run `vatwork cluster placement off`, and do not move it.
"""An escrow must get a `Decision`'s verdict while its own shard, the contract's host and the contract's home serve.

The contract creates the decision in a shard that `drain-shard` then empties. That shard fails. The contract commits, or
with `--deadline` lets the deadline pass. The control creates the decision after the drain.
"""

import sys
import time

from support import IS_CONTROL, build_module, get_host, refer_to, run_reproduction, start_separate_shards, wait_until

WAIT_S = 15
# A shard without a reference leaves a reference tree within about 15 s.
TREE_IDLE_S = 17
TIMEOUT_MS = 1000 * (TREE_IDLE_S + 7) if "--deadline" in sys.argv else None


def reproduce():
    module = build_module()
    cluster, former_host, node, (home, escrow_shard, _) = start_separate_shards()
    call = cluster.call_method
    cluster.deploy_component("escrow", module, escrow_shard)
    cluster.deploy_component("contract", module, home)
    cluster.query_json("move", "contract", "--shard", former_host)

    def begin_trade():
        call("contract", "begin_trade", escrow=refer_to("escrow"), timeout_ms=TIMEOUT_MS)
        assert wait_until(lambda: call("escrow", "get_events") == ["locked"], 10), "the escrow has not locked"

    if not IS_CONTROL:
        begin_trade()
    cluster.query_json("cluster", "drain-shard", former_host)
    assert get_host(cluster, "contract") != former_host
    if IS_CONTROL:
        begin_trade()
    time.sleep(TREE_IDLE_S)
    assert call("escrow", "get_events") == ["locked"], "the deadline passed before the outage"
    cluster.stop_node(node)

    if TIMEOUT_MS:
        time.sleep(8)
    is_committed = call("contract", "commit_trade")
    assert is_committed != bool(TIMEOUT_MS), f"{is_committed=}"
    has_verdict = wait_until(lambda: len(call("escrow", "get_events")) == 2, WAIT_S)
    wait = cluster.query_json("inspect", "escrow").get("wait")
    cluster.start_node(node)
    assert wait_until(lambda: len(call("escrow", "get_events")) == 2, 60), "no verdict after the outage"
    return (
        not has_verdict,
        f"{former_host=} {is_committed=} {has_verdict=} {wait=}; later: {call('escrow', 'get_events')}",
    )


run_reproduction(reproduce)
