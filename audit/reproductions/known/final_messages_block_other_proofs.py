# test: pass
# test: pass --result
"""A terminated sender whose messages wait for credit must hold neither unrelated proofs nor other senders.

A hub monitors a contract, forwards its 2,000 final messages to a suspended archive, and runs out of credit. A second
contract, which the hub monitors too, then exits. With --result a notifier returns that proof to the hub as a result,
and a bystander calls the hub. With --control the hub does not monitor the first contract.
"""

import json
import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("proof_backlog"), Cluster(1)
    for name in ("hub", "contract", "archive", "bystander", "second", "notifier"):
        cluster.deploy_component(name, module)
    if not IS_CONTROL:
        cluster.call_method("hub", "monitor_contract", contract=refer_to("contract"))
    is_result = "--result" in sys.argv
    cluster.call_method("notifier" if is_result else "hub", "monitor_contract", contract=refer_to("second"))
    cluster.query_json("suspend", "archive")
    hub = refer_to("hub")
    cluster.call_method("contract", "send_records_and_exit", hub=hub, archive=refer_to("archive"), record_count=2000)
    time.sleep(1)
    cluster.call_method("second", "exit_component")
    if is_result:
        assert wait_until(lambda: cluster.call_method("notifier", "get_proof_count"), 30)
        cluster.call_method("hub", "request_proof", notifier=refer_to("notifier"))
        time.sleep(1)
        call = cluster.start_command("call", "bystander", "request_proof_count", json.dumps({"hub": hub}))
        is_served_in_time = wait_until(lambda: call.poll() is not None, 15)
    else:
        is_served_in_time = wait_until(lambda: cluster.call_method("hub", "get_proof_count") > 0, 15)
    cluster.query_json("resume", "archive")
    assert wait_until(lambda: cluster.call_method("hub", "get_proof_count") == (1 if IS_CONTROL else 2), 30)
    return not is_served_in_time, f"{is_served_in_time=}"


run_reproduction(reproduce)
