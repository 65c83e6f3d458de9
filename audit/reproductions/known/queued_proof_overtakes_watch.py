# test: pass
# test: pass --running
"""A proof must follow the result of a watch that the escrow made before the proof was delivered.

A contract sends the escrow the promise of its outcome, resolves it and exits, while the escrow is suspended. The escrow
then watches that promise. With --running it is never suspended, and the contract sends 20 other messages first.
With --control the escrow is resumed before the contract exits.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

EXPECTED_EVENTS = ["watch", "result", "proof"]
TRADE_COUNT = 6


def run_trade(cluster, contract, escrow) -> list[str]:
    cluster.call_method(escrow, "monitor_contract", contract=refer_to(contract))
    if "--running" in sys.argv and not IS_CONTROL:
        cluster.call_method(contract, "complete_trade", escrow=refer_to(escrow), message_count=20)
    else:
        cluster.query_json("suspend", escrow)
        cluster.call_method(contract, "announce_outcome", escrow=refer_to(escrow))
        if IS_CONTROL:
            cluster.query_json("resume", escrow)
            assert wait_until(lambda: cluster.call_method(escrow, "get_events"), 30)
        cluster.call_method(contract, "resolve_and_exit")
        time.sleep(0.3)
        cluster.query_json("resume", escrow)
    assert wait_until(lambda: len(cluster.call_method(escrow, "get_events")) == len(EXPECTED_EVENTS), 30)
    return cluster.call_method(escrow, "get_events")


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("final_outcome"), Cluster(3, shard_count=2)
    histories = []
    for index in range(TRADE_COUNT):
        cluster.deploy_component(contract := f"contract-{index}", module, 1)
        cluster.deploy_component(escrow := f"escrow-{index}", module, 1 + index % 2)
        histories.append(run_trade(cluster, contract, escrow))
    print(*histories, sep="\n")
    wrong_histories = [events for events in histories if events != EXPECTED_EVENTS]
    return bool(wrong_histories), f"{len(wrong_histories)} of {TRADE_COUNT} were out of order: {wrong_histories[:1]}"


run_reproduction(reproduce)
