# test: pass
# test: pass --silent-bank
# test: fail --silent-bank --no-skip
# known issue: Hangs and crashes
# trigger: A join's member is never answered, and its component is sent the proof of another member's decider
# effect: The component's ordered timers [wait](journal/bugs/proof-stops-timer-of-join.md) until an operator runs
#   `resume --skip`.
# avoid: Use an unordered timer for the deadline of a join.
"""An escrow's deadline waits behind a hub's message with a proof that waits for a join, until an operator skips that.

The join's other member is resolved by an earlier timer, or with `--silent-bank` is a call that is never answered.
The control does not report the proof. The skipped message must be a dead letter. With `--no-skip` the deadline must
run without an operator.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("timed_join"), Cluster(1, replica_count=1)
    names = ("escrow", "hub", "contract", "bank")
    for name in names:
        cluster.deploy_component(name, module)
    escrow, hub, contract, bank = map(cluster.connect_client().open_session(shard=1).import_name, names)
    escrow.call("start_trade", contract=contract, bank=bank if "--silent-bank" in sys.argv else None)
    if not IS_CONTROL:
        hub.call("report_exit", contract=contract, escrow=escrow)
    if not IS_CONTROL and "--no-skip" not in sys.argv:
        assert wait_until(lambda: "the incomplete join" in cluster.run_command("list", "--problems").stdout, 30)
        assert wait_until(lambda: cluster.query_json("queue", "escrow")["poison_event"], 30)
        cluster.query_json("resume", "escrow", "--skip")
    has_run = wait_until(lambda: "timeout" in escrow.call("get_events"), 30)
    events, details = escrow.call("get_events"), cluster.query_json("inspect", "escrow")
    is_proof_early = "proof" in events and "join" not in events[: events.index("proof")]
    letters = cluster.query_json("dead-letters", "escrow")
    is_proof_lost = not IS_CONTROL and "proof" not in events and not letters
    return not has_run or is_proof_early or is_proof_lost, f"{events=} {letters=} wait={details.get('wait')}"


run_reproduction(reproduce)
