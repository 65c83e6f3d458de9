"""A proof must follow the error with which the terminated component answered a call.

An escrow repeats `cancel_trade` while the contract answers `busy`. After 10 retries the contract answers
`already settled` and exits. There is no fault. With --control the first call gets that answer.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("final_outcome"), Cluster(3, shard_count=2)
    cluster.deploy_component("contract", module, 1)
    cluster.deploy_component("escrow", module, 2)
    retry_count = 0 if IS_CONTROL else 10
    cluster.call_method("escrow", "start_cancellation", contract=refer_to("contract"), retry_count=retry_count)
    assert wait_until(lambda: len(cluster.call_method("escrow", "get_events")) == 2, 30)
    events = cluster.call_method("escrow", "get_events")
    return events != ["already settled", "proof"], f"{events=}"


run_reproduction(reproduce)
