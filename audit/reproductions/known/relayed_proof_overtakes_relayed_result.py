"""A contract's proof must follow its result, also if both reach the escrow through followers.

There is no fault. A contract has answered a hub with a settled promise of a seller's proof, and has exited. In one
delivery the escrow watches that answer, and asks a relay for the contract's proof. The control asks without the relay.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("relayed_report"), Cluster(3, shard_count=2)
    for name, shard in {
        "hub": 1,
        "seller": 1,
        "registry": 1,
        "contract": 2,
        "notifier": 2,
        "relay": 2,
        "escrow": 2,
    }.items():
        cluster.deploy_component(name, module, shard)
    contract, notifier = refer_to("contract"), refer_to("notifier")
    cluster.call_method("contract", "prepare_report", notifier=refer_to("registry"), seller=refer_to("seller"))
    cluster.call_method("seller", "exit_component")
    time.sleep(1)
    cluster.call_method("hub", "request_report", contract=contract, escrow=refer_to("escrow"))
    time.sleep(1)
    cluster.call_method("contract", "exit_component")
    time.sleep(2)
    relay = None if IS_CONTROL else refer_to("relay")
    cluster.call_method("escrow", "watch_report", contract=contract, notifier=notifier, relay=relay)
    assert wait_until(lambda: len(cluster.call_method("escrow", "get_events")) == 2, 30)
    events = cluster.call_method("escrow", "get_events")
    return events != ["result", "proof"], f"{events=}"


run_reproduction(reproduce)
