# test: pass
# test: pass requires=release-0.4 --old-sdk
"""`Decision::commit` must fail once the decision's deadline has passed, although the deadline's timer has not run.

The market is suspended until after the deadline, and `confirm_trade` is queued before it. With `--old-sdk`, release 0.4
builds the module. The control resumes the market in time, and the trade must commit.
"""

import os
import sys
from pathlib import Path

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

from audit.builds import compile_module


def reproduce():
    source_path = Path(__file__).parent / "components/deadline_market.rs"
    if "--old-sdk" in sys.argv:
        module = compile_module(Path(os.environ["VATWORK_0_4_BINARY"]), source_path)
    else:
        module = build_module(source_path.stem)
    cluster, timeout_ms = Cluster(1, shard_count=1), 600_000 if IS_CONTROL else 3000
    call = cluster.call_method
    for name in ("market", "witness", "escrow"):
        cluster.deploy_component(name, module)
    market = cluster.connect_client().open_session(shard=1).import_name("market")
    call("market", "open_trade", id=1, escrow=refer_to("escrow"), timeout_ms=timeout_ms)
    cluster.query_json("suspend", "market")
    confirmation = market.start_call("confirm_trade", id=1)
    confirmation.wait_for_ack()
    call("witness", "open_trade", id=2, escrow=refer_to("escrow"), timeout_ms=3000)
    # The witness's deadline is later in the same service time, so the market's has passed too.
    assert wait_until(lambda: "2 Aborted" in call("escrow", "get_verdicts"), 30), "the witness did not abort"
    cluster.query_json("resume", "market")
    is_committed, lateness_ms = confirmation.wait_for_result(30)
    assert wait_until(lambda: len(call("escrow", "get_verdicts")) == 2, 20), "the escrow lacks a verdict"
    verdict = call("escrow", "get_verdicts")[1]
    expected = (True, "1 Committed(())") if IS_CONTROL else (False, "1 Aborted")
    return (is_committed, verdict) != expected, f"{is_committed=} {lateness_ms=} {verdict=}"


run_reproduction(reproduce)
