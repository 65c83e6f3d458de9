# test: pass
# test: pass --timer
"""A payer's proof must follow its result, also if that is in a join whose back-off spans a change of leader.

The payer exits as soon as the restarted node leads. With `--timer` it stays, and each attempt has a timeout instead.
The control does not restart the node.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

# From this attempt on, the back-off is at its maximum of 1 s.
MIN_ATTEMPT_COUNT = 15
EXIT_DELAY_S = 3


def reproduce():
    module, cluster, has_timer = build_module("joiner"), Cluster(1), "--timer" in sys.argv
    for name in ("escrow", "payer"):
        cluster.deploy_component(name, module)
    cluster.call_method("escrow", "start_attempts", payer=refer_to("payer"), has_timer=has_timer)
    assert wait_until(lambda: cluster.call_method("escrow", "get_attempt_count") >= MIN_ATTEMPT_COUNT, 30)
    if not has_timer:
        cluster.call_method("payer", "schedule_exit", exit_time_us=int((time.time() + EXIT_DELAY_S) * 1e6))
    if not IS_CONTROL:
        cluster.stop_node(1)
    time.sleep(EXIT_DELAY_S)
    if not IS_CONTROL:
        cluster.start_node(1)
    assert cluster.wait_until_healthy(30)
    assert has_timer or wait_until(lambda: cluster.call_method("escrow", "has_proof"), 20)
    time.sleep(3)
    overtaken_count = cluster.call_method("escrow", "get_overtaken_count")
    return overtaken_count, f"{'a timer' if has_timer else 'the proof'} overtook {overtaken_count} results"


run_reproduction(reproduce)
