# test: pass
"""A contract's proof must not wait for promises that were unresolved when `terminate` ended it.

There is no fault, and each link has a delay of 20 ms. The contract has sent legs to 100 unresolved promises of a broker.
After the termination the broker fulfils about 20 of them each second with new unresolved promises. The control fulfils none.
"""

import threading
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

PROOF_TIMEOUT_S = 20


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("advancing_chains"), Cluster(shard_count=2, has_proxy=True)
    for name, shard in {"contract": 1, "escrow": 1, "broker": 2}.items():
        cluster.deploy_component(name, module, shard)
    cluster.call_method("broker", "create_accounts", contract=refer_to("contract"), account_count=100)
    cluster.call_method("escrow", "monitor_peer", peer=refer_to("contract"))
    cluster.call_method("broker", "set_advancing", is_advancing=not IS_CONTROL)
    client, is_stopped = cluster.connect_client(), threading.Event()
    escrow = client.open_session(shard=1).import_name("escrow")
    broker = client.open_session(shard=2).import_name("broker")
    cluster.set_link_delay(0.02)

    def advance_chains():
        while not is_stopped.wait(0.05):
            threading.Thread(target=broker.call, args=("advance_chain",), daemon=True).start()

    threading.Thread(target=advance_chains, daemon=True).start()
    time.sleep(1)
    cluster.query_json("terminate", "contract")
    exit_s = time.monotonic()
    has_proof = wait_until(lambda: escrow.call("has_proof"), PROOF_TIMEOUT_S)
    stop_s = time.monotonic()
    is_stopped.set()
    assert wait_until(lambda: escrow.call("has_proof"), 20)
    waited_s, after_stop_s = stop_s - exit_s, time.monotonic() - stop_s
    return not has_proof, f"{has_proof=} {waited_s=:.1f} {after_stop_s=:.1f}"


run_reproduction(reproduce)
