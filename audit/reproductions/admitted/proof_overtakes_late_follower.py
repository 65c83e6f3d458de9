# test: fail
# known issue: Lost data and wrong answers
# trigger: A payment's result waits behind an incomplete join, or a relay follows it after the proof was queued
# effect: An ordered timeout, or the proof, runs before the result.
# avoid: Settle through a `Decision`.
"""An escrow must see a contract's result before its proof, if a relay passed it on before that proof ran.

There is no fault. The relay holds the contract's settled price, and the escrow watches the relay's answer behind 160,000
other watchers. While the escrow is suspended, the contract exits, and the relay follows the price 1 s later. The escrow
is then resumed. In the control the relay follows the price before the exit.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    module, cluster = build_module(), Cluster(shard_count=3)
    for name, shard in {"contract": 1, "escrow": 2, "relay": 3, "exchange": 3}.items():
        cluster.deploy_component(name, module, shard)
    cluster.call_method("exchange", "request_answer", source=refer_to("relay"))
    for _ in range(32):
        cluster.call_method("exchange", "add_watchers", watcher_count=5000)
    cluster.call_method("exchange", "share_result", receiver=refer_to("escrow"))
    cluster.call_method("relay", "request_price", contract=refer_to("contract"))
    cluster.call_method("escrow", "watch_result")
    cluster.call_method("escrow", "monitor_peer", peer=refer_to("contract"))
    time.sleep(1)
    cluster.query_json("suspend", "escrow")
    if IS_CONTROL:
        cluster.call_method("relay", "follow_result")
    cluster.call_method("contract", "exit_component")
    if not IS_CONTROL:
        time.sleep(1)
        cluster.call_method("relay", "follow_result")
    cluster.query_json("resume", "escrow")
    assert wait_until(lambda: len(cluster.get_events("escrow")) == 2, 120)
    events = cluster.get_events("escrow")
    return events != ["result", "proof"], f"{events=}"


run_reproduction(reproduce)
