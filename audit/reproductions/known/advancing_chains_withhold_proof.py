# test: pass
# test: fail --exit
# known issue: Hangs and crashes
# trigger: A component exits while its messages wait for promises that are each fulfilled with another unresolved one
# effect: Its proof [waits](journal/bugs/leg-to-unresolved-promise.md) for as long as the chains grow.
# avoid: Await an untrusted party's promise before you send to it, or run `terminate`.
"""A contract's proof must not wait for promises that were unresolved when `terminate` ended it.

There is no fault, and each link has a delay of 20 ms. The contract has sent legs to 100 unresolved promises of a broker.
After the termination the broker fulfils about 20 of them each second with new unresolved promises. The control fulfils none.
With `--exit` the contract exits instead, except in the control.
"""

import sys
import threading
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

PROOF_TIMEOUT_S = 20
USES_EXIT = "--exit" in sys.argv and not IS_CONTROL


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("advancing_chains"), Cluster(shard_count=2, has_proxy=True)
    for name, shard in {"contract": 1, "escrow": 1, "broker": 2}.items():
        cluster.deploy_component(name, module, shard)
    cluster.call_method("broker", "create_accounts", contract=refer_to("contract"), account_count=100)
    cluster.call_method("escrow", "monitor_peer", peer=refer_to("contract"))
    cluster.call_method("broker", "set_advancing", is_advancing=not IS_CONTROL)
    client, is_stopped = cluster.connect_client(), threading.Event()
    contract, escrow = (client.open_session(shard=1).import_name(name) for name in ("contract", "escrow"))
    broker = client.open_session(shard=2).import_name("broker")
    cluster.set_link_delay(0.02)

    def advance_chains():
        while not is_stopped.wait(0.05):
            threading.Thread(target=broker.call, args=("advance_chain",), daemon=True).start()

    threading.Thread(target=advance_chains, daemon=True).start()
    time.sleep(1)
    if USES_EXIT:
        contract.call("exit_component")
    else:
        cluster.query_json("terminate", "contract")
    exit_s = time.monotonic()
    has_proof = wait_until(lambda: escrow.call("has_proof"), PROOF_TIMEOUT_S)
    stop_s = time.monotonic()
    is_stopped.set()
    if USES_EXIT and not has_proof:
        cluster.query_json("terminate", "contract")
    assert wait_until(lambda: escrow.call("has_proof"), 20)
    waited_s, after_stop_s = stop_s - exit_s, time.monotonic() - stop_s
    return not has_proof, f"{has_proof=} {waited_s=:.1f} {after_stop_s=:.1f}"


run_reproduction(reproduce)
