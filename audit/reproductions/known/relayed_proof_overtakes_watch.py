# test: pass
# test: pass --message
"""A proof that reaches an escrow as a call's result must follow the result that the escrow already watches.

The escrow watches a hub's promise while the link to the hub's shard is down. The contract resolves it and exits.
With --message the proof is a message's argument. With --control the escrow monitors the contract itself.
With --no-fault the link stays up.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("settler"), Cluster(4, shard_count=3, replica_count=1, has_proxy=True)
    for name, shard in (("hub", 1), ("contract", 2), ("notifier", 2), ("escrow", 3)):
        cluster.deploy_component(name, module, shard)
    contract, escrow = refer_to("contract"), refer_to("escrow")
    cluster.call_method("hub", "request_answer", contract=contract, escrow=escrow)
    if IS_CONTROL:
        cluster.call_method("escrow", "monitor_contract", contract=contract)
    elif "--message" in sys.argv:
        cluster.call_method("notifier", "relay_exit", contract=contract, escrow=escrow)
    else:
        cluster.call_method("escrow", "subscribe_to_exit", notifier=refer_to("notifier"), contract=contract)
    leaders = [shard["leader"] for shard in cluster.list_shards()]
    assert len(set(leaders[1:])) == 3, leaders
    if "--no-fault" not in sys.argv:
        cluster.block_directions([(leaders[1], leaders[3]), (leaders[3], leaders[1])])
    time.sleep(0.2)
    assert cluster.send_http(leaders[2], "/v1/components/escrow/call/watch_result", {})[0] == 200
    assert cluster.send_http(leaders[2], "/v1/components/contract/call/resolve_and_exit", {})[0] == 200
    time.sleep(5)
    events = cluster.reconnect_and_get_events("escrow", 2)
    return events != ["result", "proof"], f"{events=}"


run_reproduction(reproduce)
