# test: fail
# known issue: Hangs and crashes
# trigger: A shard is unavailable that a component has left, even a drained one
# effect: A `Decision`'s verdict waits, and so do the ordered timers of the component's peers. Its proofs wait for
#   more shards.
# avoid: Run `vatwork cluster placement off`, and do not move it.
"""The outage of a drained shard, which is no component's home, must stop no ordered timer after 12 to 15 s.

A trader references an account. It passes through the shard, and `drain-shard` moves it on. The account never moves,
and sets an ordered timer during the outage. With `--own`, the trader gave its own reference to the account while it was
in the shard, and sets the timer itself. With `--move`, the script moves that component instead of setting a timer.
In the control, the trader gets or gives the reference after the drain.
"""

import sys
import time

from support import IS_CONTROL, build_module, refer_to, run_reproduction, start_separate_shards, wait_until

WAIT_S = 15
IDLE_S = 45
IS_OWN = "--own" in sys.argv
SUBJECT = "trader" if IS_OWN else "account"


def reproduce():
    module = build_module()
    cluster, former_host, node, (trader_home, account_home, host) = start_separate_shards()
    call = cluster.call_method
    cluster.deploy_component("account", module, account_home)
    cluster.deploy_component("trader", module, trader_home)

    def pass_reference():
        call("trader", "set_peer", peer=refer_to("account"))
        if IS_OWN:
            call("trader", "register_with_peer")

    cluster.query_json("move", "trader", "--shard", former_host)
    if not IS_CONTROL:
        pass_reference()
    cluster.query_json("move", "trader", "--shard", host)
    assert cluster.query_json("cluster", "drain-shard", former_host)["move_count"] == 0
    if IS_CONTROL:
        pass_reference()
    time.sleep(IDLE_S)
    cluster.stop_node(node)
    call("trader", "ping_peer")

    if "--move" in sys.argv:
        result = cluster.run_command("move", SUBJECT, "--shard", trader_home, "--max-pause", "5s")
        assert result.exit_code == 0 or f"shard={former_host}" in result.stderr, result.stderr
        return result.exit_code != 0, f"{former_host=} exit_code={result.exit_code} {result.stderr}"
    call(SUBJECT, "set_deadline", delay_ms=1)
    has_run = wait_until(lambda: "timeout" in call(SUBJECT, "get_events"), WAIT_S)
    wait = cluster.query_json("inspect", SUBJECT).get("wait")
    cluster.start_node(node)
    assert wait_until(lambda: "timeout" in call(SUBJECT, "get_events"), 60), "the timer did not run after the outage"
    return not has_run, f"{former_host=} {IDLE_S} s after the move: {SUBJECT} {has_run=} {wait=}"


run_reproduction(reproduce)
