# test: pass
# test: pass --suspend
"""Proofs that are held for incomplete joins must not wait for later joins, one after another, under a new leader.

An escrow steadily joins a relayed price with one that takes 4 s. A hub sends it the proofs of 20 unrelated contracts, and
the escrow's leader is then stopped with SIGTERM. The control keeps the leader. With `--suspend` there is no fault: the
escrow is suspended while the contracts' last messages and their proofs arrive.
"""

import signal
import sys
import threading
import time

from support import IS_CONTROL, Cluster, build_module, cleanups, refer_to, run_reproduction, wait_until

CONTRACT_COUNT = 20
JOIN_DURATION_MS = 4000
TIMEOUT_S = 30
IS_SUSPENDED = "--suspend" in sys.argv and not IS_CONTROL


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("joining_hub"), Cluster(shard_count=1)
    contracts = [f"contract{index}" for index in range(CONTRACT_COUNT)]
    for name in ("escrow", "bank", "hub", *contracts):
        cluster.deploy_component(name, module)
    leader = cluster.get_shard_status(1)["leader"]
    session = cluster.connect_client(leader % 3 + 1).open_session(shard=1)
    escrow, bank, hub = (session.import_name(name) for name in ("escrow", "bank", "hub"))
    is_stopped = threading.Event()
    cleanups.callback(is_stopped.set)

    def start_joins() -> None:
        while not is_stopped.wait(0.2):
            escrow.call("compare_prices", bank=bank, delay_ms=JOIN_DURATION_MS)

    threading.Thread(target=start_joins, daemon=True).start()
    time.sleep(1)
    if IS_SUSPENDED:
        cluster.query_json("suspend", "escrow")
    cluster.call_method("hub", "report_exits", contracts=list(map(refer_to, contracts)), receiver=refer_to("escrow"))
    assert wait_until(lambda: hub.call("get_proof_count") == CONTRACT_COUNT, 30)
    start_s = time.monotonic()
    if IS_SUSPENDED:
        cluster.query_json("resume", "escrow")
    elif not IS_CONTROL:
        cluster.stop_node(leader, signal.SIGTERM)
    escrow.call("start_timer", delay_ms=5)
    wait_until(lambda: escrow.call("get_events"), TIMEOUT_S)
    waited_s, proof_count = time.monotonic() - start_s, escrow.call("get_proof_count")
    has_timeout = bool(escrow.call("get_events"))
    is_stopped.set()
    assert wait_until(lambda: escrow.call("get_proof_count") == CONTRACT_COUNT, 60)
    return proof_count < CONTRACT_COUNT, f"{proof_count=} of {CONTRACT_COUNT} {has_timeout=} {waited_s=:.1f}"


run_reproduction(reproduce)
