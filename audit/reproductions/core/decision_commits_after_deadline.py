# test: fail
# known issue: Lost data and wrong answers
# trigger: A `Decision`'s deadline passes while its component has other messages queued
# effect: `commit` still succeeds, even for a call that was sent seconds later. All participants agree.
# avoid: Also compare the time in the method that commits.
"""`Decision::commit` must fail once the decision's deadline has passed.

The market has a backlog from another sender when the deadline is due. A client sends `confirm_trade` 2 s after a
later deadline in the same shard has aborted its trade. There is no fault. The control has no backlog.
"""

import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce():
    module, cluster = build_module("deadline_market"), Cluster(3, shard_count=1)
    call = cluster.call_method
    for name in ("market", "witness", "escrow", "feeder"):
        cluster.deploy_component(name, module)
    call("market", "open_trade", id=1, escrow=refer_to("escrow"), timeout_ms=3000)
    call("witness", "open_trade", id=2, escrow=refer_to("escrow"), timeout_ms=3000)
    if not IS_CONTROL:
        call("feeder", "queue_valuations", market=refer_to("market"), message_count=3000, iteration_count=10_000_000)
    # The witness's deadline is later in the same service time, so the market's has passed too.
    assert wait_until(lambda: "2 Aborted" in call("escrow", "get_verdicts"), 30), "the witness did not abort"
    time.sleep(2)
    is_committed, lateness_ms = call("market", "confirm_trade", id=1)
    assert wait_until(lambda: len(call("escrow", "get_verdicts")) == 2, 20), "the escrow lacks a verdict"
    return is_committed, f"{is_committed=} {lateness_ms=} verdicts={call('escrow', 'get_verdicts')}"


run_reproduction(reproduce)
