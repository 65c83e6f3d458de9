# test: pass
# measures latency
"""Proofs that reach a component with many delayed rejections must not stall the other components of its shard.

A hub's handler makes `CLAIM_COUNT` calls after repeated refusals, so their errors back off. A notifier then sends the hub
`NOTICE_COUNT` messages with an unrelated proof, while a client calls a bystander. There is no fault.
With --control the messages hold no proof.
"""

import json
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

CLAIM_COUNT = 5000
NOTICE_COUNT = 5000
MAX_LATENCY_S = 1


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("proof_backlog"), Cluster(3)
    for name in ("hub", "bank", "contract", "notifier", "bystander"):
        cluster.deploy_component(name, module)
    cluster.call_method("notifier", "monitor_contract", contract=refer_to("contract"))
    cluster.call_method("contract", "exit_component")
    assert wait_until(lambda: cluster.call_method("notifier", "get_proof_count"), 30)
    cluster.call_method("hub", "start_claim", bank=refer_to("bank"), retry_count=11, claim_count=CLAIM_COUNT)
    assert wait_until(lambda: cluster.call_method("hub", "has_started_claims"), 30)
    bystander = cluster.connect_client().open_session(shard=1).import_name("bystander")
    time.sleep(3)
    arguments = {"hub": refer_to("hub"), "notice_count": NOTICE_COUNT, "has_proof": not IS_CONTROL}
    call = cluster.start_command("call", "notifier", "send_notices", json.dumps(arguments))
    max_latency_s = 0.0
    while call.poll() is None:
        start_s = time.monotonic()
        bystander.call("get_proof_count")
        max_latency_s = max(max_latency_s, time.monotonic() - start_s)
    assert call.returncode == 0, call.stdout.read()
    return max_latency_s > MAX_LATENCY_S, f"the bystander's {max_latency_s=:.2f}"


run_reproduction(reproduce)
