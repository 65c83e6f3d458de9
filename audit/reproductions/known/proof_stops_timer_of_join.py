# test: fail
# test: fail --silent-bank
# known issue: Hangs and crashes
# trigger: A message brings a contract's proof to a component whose incomplete join has a result of that contract. The join's
#   other member is never settled, or is settled by the component's own `set_timer`.
# effect: The message waits for the join, and every ordered timer of the component waits for the message. So none of its deadlines
#   runs, not even that of the join's trade, although no shard is unavailable. Release 0.3 ran them after 10 s.
# avoid: Get proofs from `monitor()` instead of messages. Or join only promises that a `set_unordered_timer` settles at the latest.
"""An escrow's deadline must run, although a hub reports the proof of a contract whose result is in an incomplete join.

The join's other member is resolved by an earlier timer, or with `--silent-bank` is a call that is never answered.
The control does not report the proof. The script also runs with the binary of release 0.3, where it passes.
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
    has_run = wait_until(lambda: "timeout" in escrow.call("get_events"), 30)
    events, wait = escrow.call("get_events"), cluster.query_json("inspect", "escrow").get("wait")
    return not has_run, f"{events=} {wait=}"


run_reproduction(reproduce)
