# test: pass
"""A component whose retries multiply must be slowed to one rejection a second, also while it receives proofs.

A hub answers each error with two calls. It also monitors `CONTRACT_COUNT` unrelated contracts, which exit one by one.
There is no fault. With --control it does not monitor them.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction

CONTRACT_COUNT = 10


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("proof_receiver"), Cluster(1)
    contracts = [f"contract{index}" for index in range(CONTRACT_COUNT)]
    for name in ("hub", "bank", *contracts):
        cluster.deploy_component(name, module)
    for name in [] if IS_CONTROL else contracts:
        cluster.call_method("hub", "monitor_contract", contract=refer_to(name))
    cluster.call_method("hub", "start_claim", target=refer_to("bank"))
    time.sleep(3)
    refusal_counts, start_s = [cluster.call_method("hub", "get_refusal_count")], time.monotonic()
    for name in contracts:
        cluster.call_method(name, "exit_component")
        time.sleep(0.5)
        refusal_counts.append(cluster.call_method("hub", "get_refusal_count"))
    duration_s = time.monotonic() - start_s
    return refusal_counts[-1] - refusal_counts[0] > 200 * duration_s, f"{refusal_counts=} in {duration_s=:.1f}"


run_reproduction(reproduce)
