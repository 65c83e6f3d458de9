# test: fail
# known issue: Lost data and wrong answers
# trigger: A payment's result waits behind an incomplete join, or a relay follows it after the proof was queued
# effect: An ordered timeout, or the proof, runs before the result.
# avoid: Settle through a `Decision`.
"""A payment that was confirmed in time must run before its ordered timeout.

There is no fault. The bank answers at once, and its receipt has the proof of a contract whose price is in an incomplete
join of the escrow. With `--second` a receipt without a proof follows, and only that is judged. In the control no receipt
has a proof.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction

HAS_SECOND = "--second" in sys.argv


def reproduce():
    module, cluster = build_module("timed_escrow"), Cluster(shard_count=2)
    for name, shard in (("escrow", 1), ("contract", 2), ("auditor", 2), ("bank", 2)):
        cluster.deploy_component(name, module, shard)
    cluster.call_method("escrow", "start_audit", contract=refer_to("contract"), auditor=refer_to("auditor"))
    cluster.call_method("bank", "monitor_contract", contract=refer_to("contract"))
    time.sleep(0.5)
    cluster.call_method("contract", "exit_component")
    time.sleep(0.5)
    has_proofs = [not IS_CONTROL] + [False] * HAS_SECOND
    cluster.call_method("escrow", "request_payments", bank=refer_to("bank"), has_proofs=has_proofs)
    time.sleep(5)
    cluster.call_method("auditor", "grant_approval")
    time.sleep(1)
    events = cluster.get_events("escrow")
    payment = "payment" if HAS_SECOND or IS_CONTROL else "payment with proof"
    return events.index("timeout") < events.index(payment), f"{events=}"


run_reproduction(reproduce)
