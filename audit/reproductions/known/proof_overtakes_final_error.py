# test: pass
# test: pass --multiplying
# test: pass --relayed
# test: pass --multiplying --relayed
"""A proof must follow the error with which the terminated component answered a call.

An escrow repeats `cancel_trade` while the contract answers `busy`. After 10 retries the contract answers
`already settled` and exits. There is no fault. With --control the first call gets that answer.
With --multiplying the escrow also multiplies its retries to a bank.
With --relayed it calls a relay, which makes a tail call.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("final_outcome"), Cluster(3, shard_count=2)
    cluster.deploy_component("contract", module, 1)
    cluster.deploy_component("escrow", module, 2)
    retry_count = 0 if IS_CONTROL else 10
    contract = callee = refer_to("contract")
    if "--multiplying" in sys.argv:
        cluster.deploy_component("bank", module, 2)
        cluster.call_method("escrow", "multiply_retries", bank=refer_to("bank"))
    if "--relayed" in sys.argv:
        cluster.deploy_component("relay", module, 1)
        cluster.call_method("relay", "delegate_trades", contract=contract)
        callee = refer_to("relay")
    cluster.call_method("escrow", "start_cancellation", contract=contract, callee=callee, retry_count=retry_count)
    assert wait_until(lambda: len(cluster.call_method("escrow", "get_events")) == 2, 30)
    events = cluster.call_method("escrow", "get_events")
    return events != ["already settled", "proof"], f"{events=}"


run_reproduction(reproduce)
