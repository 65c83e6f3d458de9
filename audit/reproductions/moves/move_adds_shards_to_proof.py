# test: fail
# known issue: Hangs and crashes
# trigger: A shard is unavailable that a component has left, even a drained one
# effect: A `Decision`'s verdict waits, and so do the ordered timers of the component's peers. Its proofs wait for
#   more shards.
# avoid: Run `vatwork cluster placement off`, and do not move it.
"""A move must not make a proof wait for a shard that is neither the receiver's home nor a former host.

An escrow watches the `Decision` of a contract whose shard then fails. It also monitors an unrelated component in a
healthy shard, which terminates. With `--round-trip` the escrow is back in its home. The control does not move it.
"""

import sys

from support import IS_CONTROL, build_module, refer_to, run_reproduction, start_separate_shards, wait_until

WAIT_S = 15


def reproduce():
    module = build_module()
    cluster, contract_shard, node, (home, host, other_shard) = start_separate_shards()
    call = cluster.call_method
    for name, shard in ("contract", contract_shard), ("escrow", home), ("counterparty", other_shard):
        cluster.deploy_component(name, module, shard)
    for shard in [] if IS_CONTROL else [host, home] if "--round-trip" in sys.argv else [host]:
        cluster.query_json("move", "escrow", "--shard", shard)
    call("contract", "begin_trade", escrow=refer_to("escrow"))
    call("escrow", "monitor_party", party=refer_to("counterparty"))
    assert wait_until(lambda: call("escrow", "get_events") == ["locked"], 10), "the escrow has not locked"
    cluster.stop_node(node)

    cluster.query_json("terminate", "counterparty", "--reason", "closed")
    has_proof = wait_until(lambda: "proof=true" in call("escrow", "get_events"), WAIT_S)
    wait = cluster.query_json("inspect", "escrow").get("wait")
    cluster.start_node(node)
    assert wait_until(lambda: "proof=true" in call("escrow", "get_events"), 60), "no proof after the outage"
    return not has_proof, f"{contract_shard=} {has_proof=} {wait=}"


run_reproduction(reproduce)
