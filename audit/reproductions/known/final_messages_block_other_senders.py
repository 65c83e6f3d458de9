# test: pass
"""A sender whose messages wait for credit must not hold other senders' messages, even once it has terminated.

A hub forwards a contract's 2,000 final messages to a suspended archive, and runs out of credit. A bystander then calls
the hub. With --control the hub does not monitor the contract.
"""

import json
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("final_backlog"), Cluster(1)
    for name in ("hub", "contract", "archive", "bystander"):
        cluster.deploy_component(name, module)
    if not IS_CONTROL:
        cluster.call_method("hub", "monitor_contract", contract=refer_to("contract"))
    cluster.query_json("suspend", "archive")
    hub = refer_to("hub")
    cluster.call_method("contract", "send_records_and_exit", hub=hub, archive=refer_to("archive"), record_count=2000)
    time.sleep(1)
    call = cluster.start_command("call", "bystander", "request_price", json.dumps({"hub": hub}))
    is_served_in_time = wait_until(lambda: call.poll() is not None, 20)
    cluster.query_json("resume", "archive")
    assert call.wait(30) == 0, call.stdout.read()
    return not is_served_in_time, f"{is_served_in_time=}"


run_reproduction(reproduce)
