# test: pass
"""A contract's proof must follow its result, also if that result contains the proof of a third component.

A contract has reported a seller's termination and exited. In one delivery the escrow watches that report, which is a
promise of another shard, and asks a notifier for the contract's proof. There is no fault.
With --control the report contains no proof.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("proof_receiver"), Cluster(3, shard_count=2)
    for name, shard in (("hub", 1), ("seller", 1), ("contract", 2), ("notifier", 2), ("escrow", 2)):
        cluster.deploy_component(name, module, shard)
    contract = refer_to("contract")
    cluster.call_method("hub", "request_report", contract=contract, escrow=refer_to("escrow"))
    cluster.call_method("contract", "report_exit", seller=refer_to("seller"), sends_proof=not IS_CONTROL)
    cluster.call_method("seller", "exit_component")
    time.sleep(1)
    cluster.call_method("escrow", "watch_report", contract=contract, notifier=refer_to("notifier"))
    assert wait_until(lambda: len(cluster.call_method("escrow", "get_events")) == 2, 30)
    events = cluster.call_method("escrow", "get_events")
    return events != ["result", "proof"], f"{events=}"


run_reproduction(reproduce)
