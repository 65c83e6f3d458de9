# test: pass
"""A proof that arrives as a call's result must follow a join that holds the contract's result. No fault is needed.

After 14 rejections, the escrow joins the contract's payment with another rejection, so the join backs off. The
contract pays and exits, and a notifier answers with its proof. In the control the escrow monitors the contract itself.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("observer"), Cluster(1, replica_count=1)
    for name in ("bank", "contract", "notifier", "escrow"):
        cluster.deploy_component(name, module)
    contract = refer_to("contract")
    if IS_CONTROL:
        cluster.call_method("escrow", "monitor_contract", contract=contract, event="proof")
    else:
        cluster.call_method("escrow", "request_report", reporter=refer_to("notifier"), contract=contract, event="proof")
    cluster.call_method("escrow", "start_trade", contract=contract, bank=refer_to("bank"), retry_count=14)
    assert wait_until(lambda: len(cluster.call_method("escrow", "get_events")) == 2, 60, 0.5)
    events = cluster.call_method("escrow", "get_events")
    assert sorted(events) == ["proof", "result"], events
    return events != ["result", "proof"], f"{events=}"


run_reproduction(reproduce)
