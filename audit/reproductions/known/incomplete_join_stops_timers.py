# test: pass
# test: pass --own-timer
# measures latency
"""An incomplete join must not stop its component's timers.

An escrow has a join with a relayed price. It then calls an unrelated, terminated contract through a relay, so the
rejection holds a proof, and sets a timer of 100 ms. In the control the escrow has no join.

With `--own-timer` the escrow joins the contract's result with a promise that its own unordered timer resolves after 2 s,
and a hub sends it the contract's proof meanwhile. That message must follow the join.
In the control the contract does not exit.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

MAX_DELAY_S = 6


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("joining_hub"), Cluster(shard_count=1)
    names = ("escrow", "bank", "hub", "contract")
    for name in names:
        cluster.deploy_component(name, module)
    escrow, bank, hub, contract = map(cluster.connect_client().open_session(shard=1).import_name, names)
    if "--own-timer" in sys.argv:
        start_s, expected_event = time.monotonic(), "join"
        escrow.call("start_trade", contract=contract, delay_ms=2000)
        if not IS_CONTROL:
            hub.call("report_exits", contracts=[contract], receiver=escrow)
    else:
        cluster.call_method("hub", "report_exits", contracts=[refer_to("contract")], receiver=refer_to("bank"))
        assert wait_until(lambda: bank.call("get_proof_count"), 30)
        if not IS_CONTROL:
            escrow.call("compare_prices", bank=bank, delay_ms=60_000)
        time.sleep(0.3)
        escrow.call("request_price", relay=hub, contract=contract)
        time.sleep(0.3)
        start_s, expected_event = time.monotonic(), "timeout"
        escrow.call("start_timer", delay_ms=100)
    assert wait_until(lambda: any(event.startswith(expected_event) for event in escrow.call("get_events")), 60)
    waited_s, events = time.monotonic() - start_s, escrow.call("get_events")
    if "--own-timer" in sys.argv and not IS_CONTROL:
        assert wait_until(lambda: escrow.call("get_proof_count"), 30)
    return waited_s > MAX_DELAY_S or "join after proof" in events, f"{waited_s=:.1f} {events=}"


run_reproduction(reproduce)
