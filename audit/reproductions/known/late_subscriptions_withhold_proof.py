# test: pass
"""A contract's proof must arrive although other components keep reading its earlier results.

There is no fault. A hub stores the settled promises of its calls to the contract, and readers in other shards fetch and
watch them in loops. The contract then exits. In the control the promises are those of another contract.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

READERS = {"reader3": 3, "reader4": 4, "reader5": 5}
PROOF_TIMEOUT_S = 20
LOOP_COUNT = 40


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("late_relay"), Cluster(shard_count=5)
    for name, shard in {"contract": 1, "other": 1, "escrow": 1, "hub": 2, **READERS}.items():
        cluster.deploy_component(name, module, shard)
    cluster.call_method("hub", "request_price", contract=refer_to("contract"))
    decider = refer_to("other" if IS_CONTROL else "contract")
    cluster.call_method("hub", "request_quotes", contract=decider, quote_count=200)
    cluster.call_method("escrow", "monitor_peer", peer=refer_to("contract"))
    time.sleep(1)
    for name in READERS:
        cluster.call_method(name, "start_reading", hub=refer_to("hub"), loop_count=LOOP_COUNT)
    time.sleep(1)
    first_count, exit_s = cluster.call_method("hub", "get_read_count"), time.monotonic()
    cluster.call_method("contract", "exit_component")
    has_proof = wait_until(lambda: cluster.call_method("escrow", "get_events"), PROOF_TIMEOUT_S)
    waited_s = time.monotonic() - exit_s
    reads_per_s = (cluster.call_method("hub", "get_read_count") - first_count) / waited_s
    for name in READERS:
        cluster.call_method(name, "stop_reading")
    stop_s = time.monotonic()
    assert wait_until(lambda: cluster.call_method("escrow", "get_events"), 20)
    after_stop_s = time.monotonic() - stop_s
    return not has_proof, f"{has_proof=} {waited_s=:.1f} {reads_per_s=:.0f} {after_stop_s=:.1f}"


run_reproduction(reproduce)
