# test: pass
"""A contract's proof must arrive while every shard is available, also over slow links.

Unrelated components keep watching promises of other shards, and each link has a delay. The control has no such traffic.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

READERS = {"reader2": 2, "reader3": 3, "reader4": 4}
PROOF_TIMEOUT_S = 30
DELAY_S = next((int(flag[11:]) for flag in sys.argv if flag.startswith("--delay-ms=")), 200) / 1000


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("late_relay"), Cluster(5, shard_count=4, has_proxy=True)
    for name, shard in {"contract": 1, "escrow": 1, "other": 2, "hub2": 2, "hub3": 3, **READERS}.items():
        cluster.deploy_component(name, module, shard)
    cluster.call_method("escrow", "request_price", contract=refer_to("contract"))
    cluster.call_method("escrow", "monitor_peer", peer=refer_to("contract"))
    for hub in () if IS_CONTROL else ("hub2", "hub3"):
        cluster.call_method(hub, "request_quotes", contract=refer_to("other"), quote_count=200)
        for name in READERS:
            if name[-1] != hub[-1]:
                cluster.call_method(name, "start_reading", hub=refer_to(hub), loop_count=30)
    client = cluster.connect_client()
    contract, escrow = (client.open_session(shard=1).import_name(name) for name in ("contract", "escrow"))
    leaders = [shard["leader"] for shard in cluster.list_shards()]
    cluster.set_link_delay(DELAY_S)
    time.sleep(3)
    contract.call("exit_component")
    exit_s = time.monotonic()
    has_proof = bool(wait_until(lambda: escrow.call("get_events"), PROOF_TIMEOUT_S))
    waited_s = time.monotonic() - exit_s
    is_healthy, later_leaders = cluster.wait_until_healthy(10), [shard["leader"] for shard in cluster.list_shards()]
    cluster.set_link_delay(0)
    assert wait_until(lambda: escrow.call("get_events"), 60)
    return not has_proof, f"{has_proof=} {waited_s=:.1f} {is_healthy=} {leaders=} {later_leaders=}"


run_reproduction(reproduce)
