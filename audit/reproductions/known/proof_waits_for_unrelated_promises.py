# test: pass
# measures latency
"""Unrelated components pipeline messages for 30 s. A contract's proof must not wait for them.

The trigger is one dead letter that is charged to the contract. The control has the same load.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction

LOAD_DURATION_S, MAX_DELAY_S = 30, 10


def reproduce():
    module, cluster = build_module("party"), Cluster()
    sender_count = next((int(flag[10:]) for flag in sys.argv if flag.startswith("--senders=")), 24)
    senders = [f"sender{index}" for index in range(sender_count)]
    for name in ("escrow", "contract", *senders):
        cluster.deploy_component(name, module)
    cluster.call_method("escrow", "await_decision", contract=refer_to("contract"))
    if not IS_CONTROL:
        cluster.call_method("contract", "create_dead_letter", target=refer_to("escrow"))
    end_time_us = int((time.time() + LOAD_DURATION_S) * 1e6)
    for name in senders:
        cluster.call_method(name, "pipeline_batches", message_count=4000, end_time_us=end_time_us)
    time.sleep(2)
    cluster.call_method("contract", "resolve_and_exit")
    start_time, poll_count = time.monotonic(), 0
    while not cluster.call_method("escrow", "get_events") and time.monotonic() < start_time + 90:
        poll_count += 1
        time.sleep(0.1)
    delay_s = time.monotonic() - start_time
    return delay_s > MAX_DELAY_S, f"the proof took {delay_s:.1f} s, while the escrow answered {poll_count} calls"


run_reproduction(reproduce)
