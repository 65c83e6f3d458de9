# test: fail
# known issue: Lost data and wrong answers
# trigger: A relay begins to follow a contract's result while the contract's proof is queued at an escrow
# effect: The proof can [run before that result](journal/bugs/proof-flush-outlasts-suspension.md#left-open).
# avoid: Use a `Decision`.
"""An escrow must see a contract's result before its proof, if a relay had passed it on before that proof ran.

The relay holds the contract's price, and the escrow watches the relay's answer behind 160,000 other watchers. The contract
exits, and its proof waits for a join of the escrow. The relay follows the price 1 s later, and the join then completes.
In the control the relay follows the price before the exit.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    module, cluster = build_module("trader"), Cluster(shard_count=3)
    for name, shard in (("contract", 1), ("escrow", 2), ("relay", 3), ("exchange", 3)):
        cluster.deploy_component(name, module, shard)
    call = cluster.call_method
    call("exchange", "request_answer", source=refer_to("relay"))
    for _ in range(32):
        call("exchange", "add_watchers", watcher_count=5000)
    call("exchange", "share_result", receiver=refer_to("escrow"))
    call("relay", "request_price", contract=refer_to("contract"))
    call("escrow", "start_join", contract=refer_to("contract"))
    call("escrow", "monitor_peer", peer=refer_to("contract"))
    client = cluster.connect_client()
    escrow, relay = (
        client.open_session(shard=2).import_name("escrow"),
        client.open_session(shard=3).import_name("relay"),
    )
    time.sleep(1)
    if IS_CONTROL:
        relay.call("follow_result")
    call("contract", "exit_component")
    if not IS_CONTROL:
        time.sleep(1)
        relay.call("follow_result")
    escrow.call("resolve_answer")
    assert wait_until(lambda: len(cluster.get_events("escrow")) == 3, 120), "the escrow lacks an event"
    events = cluster.get_events("escrow")
    return events.index("proof") < events.index("result"), f"{events=}"


run_reproduction(reproduce)
