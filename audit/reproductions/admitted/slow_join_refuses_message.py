# test: fail
# test: fail --client
# known issue: Lost data and wrong answers
# trigger: A saved message with a proof waits 10 s behind an incomplete join
# effect: It is refused, and its sender's next message runs. A client's leaves no record.
# avoid: Await the message's result before the next send.
"""A saved message with a proof must be delivered, and before its sender's next one.

There is no fault. An escrow joins a contract's price with a bank's approval, which takes 12 s. Meanwhile the contract
exits, and a hub sends the escrow the proof ("first") and then another message ("second"). In the control the approval
takes 5 s. With `--client` the sender is a client that exits after both acknowledgements.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until
from vatwork import Client


def reproduce():
    module, cluster = build_module(), Cluster(shard_count=2)
    for name, shard in (("escrow", 1), ("hub", 2), ("contract", 2), ("bank", 2)):
        cluster.deploy_component(name, module, shard)
    cluster.call_method("escrow", "start_trade", contract=refer_to("contract"), bank=refer_to("bank"))
    time.sleep(0.5)
    cluster.call_method("contract", "exit_component")
    if "--client" in sys.argv:
        with Client(cluster.config_path) as client, client.open_session(shard=1) as session:
            escrow, proof = session.import_name("escrow"), session.import_name("contract").monitor().wait_for_result()
            escrow.start_call("accept_proof", proof=proof).wait_for_ack()
            escrow.start_call("record_event", event="second").wait_for_ack()
    else:
        cluster.call_method("hub", "report_exit", contract=refer_to("contract"), escrow=refer_to("escrow"))
    time.sleep(5 if IS_CONTROL else 12)
    cluster.call_method("bank", "resolve_answer")
    wait_until(lambda: len(cluster.get_events("escrow")) == 3, 5)
    events, letters = cluster.get_events("escrow"), cluster.list_dead_letters("escrow", "hub", "c1.0.0", "c2.0.0")
    return events != ["join", "first", "second"], f"{events=} {letters=}"


run_reproduction(reproduce)
